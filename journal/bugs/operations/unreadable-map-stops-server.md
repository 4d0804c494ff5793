# An unreadable `map` kept a server from starting

**Found by** a model, as tester of the log.

**How it showed.** It exited with "Input/output error".

**Cause.** Only a bad checksum counted as damage.

**Fix.** A failed read does too, and the map is fetched again. An unreadable `format` or `identity` still stops the start, since nothing else says what the folder is; emptying it repairs that.

**Test.** `MapFileTest`.

**Cost.** None.
