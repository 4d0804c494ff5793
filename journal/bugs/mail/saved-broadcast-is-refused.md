# A saved broadcast was reported as refused

**Found by.** A model tester of 0.5.0, by reading.

**How it showed.** Its coordinator was paused just after the commit. The call failed with `CONFLICT`, and the broadcast was sent later.

**Cause.** The failure of a read of its progress was passed on as the broadcast's own, in `Broadcaster` and in `broadcast --wait`.

**Fix.** Both now fail with `TIMEOUT`, and say that it is saved.

**Test.** `BroadcastTest.oneThatIsSavedIsNotRefusedWhenItsProgressCannotBeRead`.

**Cost.** None.
