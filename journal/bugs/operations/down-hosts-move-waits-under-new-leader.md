# A down host's move waited five minutes under a new leader

**Found by** a model, by reading [an earlier fix](../commands/restart-during-waiting-move-stays-down.md).

**How it showed.** In the simulator a dead host was ordered to another district, and its old depot's servers restarted. The move had not ended 20 s later.

**Cause.** A leader that inherited a move and had never heard the host assumed that the host was cut off from its new depot, and so waited for its return.

**Fix.** The roster notes in the move that its host was seen to be cut off, and such a leader goes by that note.

**Test.** `HinderedMoveTest.aHostThatWasDownAllAlongMovesAtOnceUnderALeaderThatHasJustStarted`.

**Cost.** A field of level 7, and one edit of the map for each such move. If the host and all its old depot stop before the roster has the note, the host is moved like any that is down.
