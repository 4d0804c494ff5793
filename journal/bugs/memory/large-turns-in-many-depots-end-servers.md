# Large turns in several depots ended every server, at every start

**Found by** a model, from reading the fixes to memory and flow control. Another showed it.

**How it showed.** Six agents in six depots each rewrote 22.5 MiB, within the budget of 512 MiB heaps. Servers ran out of heap 36 times in three minutes, and no turn was seen to commit.

**Cause.** There were three. Each group always let one large turn, one large entry for each follower and one read through, however many groups shared the heap.
Each link kept the buffers of its largest frame for seconds. And each depot's views kept its last turn and its last entry, up to 54 MiB, until the next came.

**Fix.** A server's groups queue at shared `Turnstiles`: for turns, for entries toward each other server, and for reads. Links and views let go of a large frame at once.
The first try left out the views, and servers still ended. Heap dumps showed them. A smaller limit on turns for small heaps was considered, and would have weakened a promise.
[The sum from many servers](many-leaders-large-entries-add-up.md) and [snapshots' chunks](snapshots-of-many-depots-add-up.md) came later. The script also passed with `turns=30`, and with `depots=12 kib=11000 turns=12`.

**Test.** `TransitTest.theDepotsThatOneServerLeadsTakeLargeTurnsOneAtATime`, `LargeEntriesTest` and `FrameQueueTest.aHugeFrameLeavesNoHugeBuffersBehind`. Only the script covers the views.

**Cost.** A follower is sent one entry over 4 MiB at a time, and a depot's small mail waits behind a large entry while that waits for other depots'. A leader that stops can delay others' large turns by 5 s. Not measured.
