# Two deploys at once dropped a type

**Found by** a model, as tester of an author's interface.

**How it showed.** Both exited with 0, and one team's type was gone.

**Cause.** Only the client checked the types, before its upload.

**Fix.** The order carries `--drop-types`, and the roster checks as it decides.

**Test.** `RosterOrdersTest.theRosterItselfRefusesAJarThatLacksAnActiveType`.

**Cost.** None.
