# A recall of an empty outbox made a depot's members differ

**Found by** the simulator, on a seed that a change of timing had moved.

**How it showed.** A depot's leader changed while it sent a parcel. Every member of the target then stopped on "every member cuts a parcel into the same parts", and would have again at each replay.

**Cause.** A recall that found the outbox empty was kept in memory, but left out of snapshots. Once the agent had mail again, its parcel was 10 bytes longer on members that had loaded no snapshot since.

**Fix.** Such a recall covers nothing, so it is not kept.

**Test.** `QueuesTest.aRecallOfAnEmptyOutboxLeavesNothingThatASnapshotWouldLose`.
