# Loads that waited for turns ran their host out of heap

**Found by** a model, as tester of [the wait for the turns' room](busy-host-turns-visitor-away.md), with which it came.

**How it showed.** Ten agents on a host of 256 MiB were in slow turns of 4 MiB. Eight agents of 10 MiB hopped there, and the host ended with `OutOfMemoryError`.

**Cause.** A load waited by holding back `TookPiece`. A depot also sends pieces at a steady rate without that, so each copy was gathered whole in heap that the turns still had.

**Fix.** The host keeps nothing of such a copy but its size (`Lodging`). When there is room, it asks for the copy again with `Reload`. New turns leave the room of the first copy in line,
and for about 2 s that of the copies asked for, so that steady turns do not keep a load out.

**Test.** `LodgingTest.copiesThatFitWaitAtTheirDepotForTheRoomOfTurnsUnderWay` failed before the fix. `TurnRoomTest.aVisitorGetsItsRoomAmongSteadyHeavyTurns` guards against a wait without end.

**Cost.** A copy that waits is sent at least twice, and costs a log record each time. If its depot takes over 2 s to send it again, it may have to wait once more. No format changes. Speed was not measured.
