# A backlog that was passed on to many names overran the heap

**Found by** a model, reading which turns never wait.

**How it showed.** In the simulator, a relay had 16,000 messages on disk, and passed each on to a missing name, or created an agent with it. Its servers then held
9.1 to 10.3 MiB, of a budget of 8.

**Cause.** A turn that sent no more than it consumed never waited. But what it consumed lay on disk, and each receiver's queue takes heap.

**Fix.** In the last eighth of the budget, an agent with mail waiting for 64 receivers waits to write to another. Up to that many are free, so that agents in a cycle
do not wait for each other when others have filled the heap.

**Test.** `ShortHeapTest`.
