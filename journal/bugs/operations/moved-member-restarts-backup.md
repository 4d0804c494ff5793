# A moved member made a backup start over

**Found by.** A model, as tester of 0.7.0.

**How it showed.** A backup threw away a third of its 25 MB when the member that it read was replaced.

**Cause.** The server stopped that member as soon as the move ended. No other member has the same snapshot.

**Fix.** A leaving server tells the roster while a backup needs its member, and the move ends afterwards. The new member votes meanwhile. The first fix still failed the script: the roster's lead moved too, and its new leader ended the move before it had heard that server. It now waits to.

**Test.** `faults/operations/moved-member-restarts-backup`, and `MemberMovesTest.aMoveEndsOnceABackupHasItsCopyOrTheOldServerIsDown`.

**Cost.** `servers replace` and `remove` wait for that copy and 10 s more, and revoke the old server only then. It needs level 9.
