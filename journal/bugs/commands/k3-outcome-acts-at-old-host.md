# An outcome's command acted at the host being left

**Found by** a model, in an earlier review, and shown by the tester of devices.

**How it showed.** A command from `onOutcome` acted at the old host if the hop still waited, and otherwise at the new.

**Cause.** Outcomes were never put off, and were bound to the old host.

**Fix.** That of [command-then-home-acts-at-home](command-then-home-acts-at-home.md). An agent that stands still cannot empty its mailbox, so a read that waits for room there would now hold the hop until its deadline. It is refused instead.

**Test.** `CommandPlaceTest.anOutcomeBehindAHopCommandsTheDestination` and `aReadDoesNotWaitForRoomThatOnlyItsHopCouldMake`.

**Cost.** No more.
