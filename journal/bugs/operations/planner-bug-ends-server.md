# A bug in the planner would have ended a server

**Found by.** A model, reading 0.7.0.

**How it showed.** From reading. No input that throws was found.

**Cause.** Any exception on the roster's thread halts its server, and the next leader may see the same figures.

**Fix.** Balancing, reshaping and sharing skip that round, and raise `planner-failed`. In tests the exception is thrown on, so the simulator fails on it.

**Test.** `MemberMovesTest.aBugInThePlannerRaisesAnAlertAndEndsNothing`.

**Cost.** None.
