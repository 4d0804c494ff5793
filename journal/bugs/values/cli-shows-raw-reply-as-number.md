# The command line showed a raw reply as a number if its bytes spelt one

**Found by.** A model, as tester of clients and connectors.

**How it showed.** A register of 2615, the bytes 0A 37, was shown as 7.

**Cause.** [The earlier fix](cli-shows-raw-bytes-as-number.md) still guessed from the bytes, though a message's empty kind says that they are raw.

**Fix.** Such a message is shown in base64, as over HTTP. State records no kind, so there `inspect` still shows JSON if the bytes are JSON.

**Test.** `PayloadJsonTest.showsARawPayloadAsBase64ThoughItSpellsJson`, which calls a new method and so could not be run without the fix. The script failed without it.

**Cost.** None.
