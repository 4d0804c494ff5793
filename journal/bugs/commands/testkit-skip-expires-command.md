# After the test kit's `skip`, a handler saw the old time

**Found by** a model, as tester of clients and connectors.

**How it showed.** A timer that was due within a second of `skip(1 hour)` saw a time an hour behind, and its command expired on a healthy device.

**Cause.** A host keeps to its servers' last known time until it has asked again, so it took its own clock for wrong.

**Fix.** `skip` has each host forget what it knew of the servers' clocks. On real machines whose clocks are all set forward at once, such a command still expires unsent, which is a true outcome.

**Test.** `SkipTest`.

**Cost.** None.
