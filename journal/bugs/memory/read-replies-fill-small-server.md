# Replies that had been read filled a small server

**Found by** a model, as tester of the fixes to memory.

**How it showed.** On heaps of 512 MiB, 164 clients each kept a lane and read one reply of 750 KB. Their agent stopped, and so did a neighbour that grew.

**Cause.** A lane keeps its last reply, and all of them lay in the heap. [Forgetting them](../../replies-that-fill-memory.md) was tried, and lost replies.

**Fix.** Replies go to the [spill file](../../spill-file.md), as waiting mail does. Which replies are remembered has not changed.

**Test.** `faults/memory/read-replies-fill-small-server`, and `SpilledStateTest.aLanesSlotsAndRepliesSpill`.

**Cost.** Asking again for a reply that has spilled reads the disk on the leader's thread.
