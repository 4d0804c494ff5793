# A host that restarted while its move waited stayed down

**Found by** reading, and shown by a model tester of 0.5.0 with the fault script of this name.

**How it showed.** A host could not reach its new depot, and was served by its old one. After a restart it was served by neither.

**Cause.** A starting host was told only of its new depot. And the old one let it go after 1.5 s of silence.

**Fix.** A moving host's district names its former depot, to which it turns back after 3 s without a welcome. The old depot keeps a host that could not reach the new one for five minutes of silence, and rescues its agents meanwhile. So does a new leader that heard the host for over 4 s of the move, or that [reads so in the map](../operations/down-hosts-move-waits-under-new-leader.md).

**Test.** `HinderedMoveTest.aHostThatRestartsWhileItsMoveWaitsGoesOnWithItsOldDepot`.

**Cost.** A field of level 7. Such a host's move ends five minutes later if it stays down.

**Failed try.** At first only a new leader that had heard the host kept it. The old leader then restarted, took the lead back, and let it go.
