# A host that was busy with large turns refused agents that fit

**Found by** a model, as tester of [the room for turns](large-turns-end-small-host.md), with which it came.

**How it showed.** Sixteen agents on a host of 256 MiB each wrote 3 MiB a second. A visitor of 12 MiB was diverted in 2 of 13 hops, with a `no-room` alert.

**Cause.** A load that only turns were in the way of got the same refusal as on a full host.

**Fix.** New turns leave it its room, and it waits until those under way have done so too (`Lodging`). At first it waited on the host, which [ran out of heap](waiting-loads-end-host.md).

**Test.** `LodgingTest.copiesThatFitWaitAtTheirDepotForTheRoomOfTurnsUnderWay`.

**Cost.** A load can wait as long as a heavy turn's handler runs. Not measured.
