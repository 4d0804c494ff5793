# Turns waited for memory, and no alert named the server

**Found by** a failure of `SharedServerTest`, which then showed in three of nine shifts of its timing.

**How it showed.** Agents had `memory-held` alerts, but their depots had no `memory` alert, which names the server and the largest agents.

**Cause.** That alert needed the spare room to be overdrawn. A turn of 512 KiB is held with 323 KiB still spare.

**Fix.** While a turn is held, the alert shows until the margin that lets held turns run again is spare, which is a 32nd of the budget, beside what the largest held turn would add to its state.

**Test.** `SharedServerTest.depotsLeaveRoomForEachOtherOnAServerThatIsDown`, and `ShortAlertsTest.aTurnThatIsLargerThanAllSpareRoomRaisesTheMemoryAlert`.

**Cost.** None.
