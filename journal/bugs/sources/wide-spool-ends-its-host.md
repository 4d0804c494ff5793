# A wide spool ended its host

**Found by** a model, testing 0.7.0.

**How it showed.** With 246 MiB for 4,000 agents, a host of 256 MiB ran out of heap after each start.

**Cause.** Every queue kept its oldest segment decoded, and 1,024 boxed digests.

**Fix.** Queues take turns at 4 MiB of segments (`spool/HeapRoom`), and one that is refused gives up its turn. Digests are in arrays. A start reads four queues at a time, and at once any that gets an event.
At first those reads took their turns at the same room, and the script then failed once: nothing was forwarded until all 4,000 queues had been read.

**Test.** `faults/sources/wide-spool-ends-its-host`

**Cost.** While that room is short, a queue that is refused reads its segment again.
