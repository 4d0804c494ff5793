# A drain called a frozen host safe

**Found by** reading, and shown by a model tester of 0.5.0 with the fault script of this name.

**How it showed.** A host froze between its last check and its write. `drain` called it safe, and it then wrote the command.

**Cause.** A drain counted only agents, and the agent had been moved away with its unknown outcome.

**Fix.** Each depot's status names the hosts that have not answered for a command, also for agents that have just left. Such a host is not safe, and has a `drain-waits` alert. Nor is any while a depot is silent, since that may know of a frozen twin.

**Test.** `DrainSafetyTest.someDepotNamesAFrozenHostUntilItHasAnsweredForItsCommand`, `ClusterStatusTest.aHostThatMayStillSendACommandIsNotSafe` and `aRunningHostIsNotSafeWhileAnotherDepotIsSilent`.

**Cost.** A field of level 7. A host that died in mid-command can be drained and removed only once the command is resolved. No drain ends while any depot has no leader.

**What is left.** The late write itself: a check and a write are two steps, so only the device can refuse it. A command that was retried elsewhere and confirmed is forgotten, since its device stores its id.
