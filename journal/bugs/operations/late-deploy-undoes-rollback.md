# A late copy of a deploy undid a rollback

**Found by** a model, as tester of late copies and old maps.

**How it showed.** A deploy that had been answered was obeyed again after a rollback.

**Cause.** That of [late-roster-order](late-roster-order.md): deploying a stored jar activates it.

**Fix.** The same.

**Test.** `RosterOrdersTest.aLateCopyUndoesNeitherADrainNorARollback`.

**Cost.** No more.
