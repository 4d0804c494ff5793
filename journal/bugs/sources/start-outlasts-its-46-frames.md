# A connection's start outlasted its 46 frames

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A trip without a time, in the 101st frame that a spare took, was withheld as a possible repeat.

**Cause.** The wrapper that a host gives its connectors did not pass on `pastRepeats`, whose default does nothing. The simulator has no such wrapper.

**Fix.** `ConnectorThread.RelayedConnection` passes it on. It and `RelayedSpool` now leave no method to its default.

**Test.** The script, and `ConnectorThreadTest.noRelayLeavesAMethodToItsDefault`.

**Cost.** The start now ends where the manual says. By the code, a repeat without a time that waits behind more urgent frames than that is new to a spare.
