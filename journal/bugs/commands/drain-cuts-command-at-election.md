# `drain` said safe while a device was still working

**Found by** a model, as tester of operators' tools.

**How it showed.** The depot's leader was killed during the drain. The device then answered 200, and the outcome was unknown.

**Cause.** That of [drain-cuts-command-at-new-leader](drain-cuts-command-at-new-leader.md).

**Fix.** The same.

**Test.** `DrainSafetyTest.aNewLeaderLetsTheCommandsFinishFirst`.

**Cost.** No more.
