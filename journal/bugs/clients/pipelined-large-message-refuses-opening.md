# A caller that pipelined over 1 MiB was told that it had hung up

**Found by** a model, as tester of the fixes to HTTP orders.

**How it showed.** An opening with a message of 2 MB pipelined behind it was refused, and the reason given was false.

**Cause.** The gateway reads at most 1 MiB ahead in search of a hang-up.

**Fix.** The refusal stays, since a hang-up may be behind those bytes. It now names this cause, and so does the manual.

**Test.** None: only words changed. The tester's script expects the opening to be served, so it was not kept.

**Cost.** None.
