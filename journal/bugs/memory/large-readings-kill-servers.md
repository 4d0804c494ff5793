# Readings passed the budget, and ended servers

**Found by.** A model, as tester of load and memory.

**How it showed.** 30 agents each read 8 recorders of 3 MiB, and all three servers ran out of heap again and again.

**Cause.** A reading counted as 200 bytes, was in no window, and was always saved.

**Fix.** It counts as its value, and [waits for room](largest-turns-kill-servers.md) as a large turn does. One that memory has no room for, or past 32 MiB waiting on its host, is a failed attempt and is tried again until its deadline. Reserving room when a read is released would have let a few slow devices stop all reads.

**Test.** `TransitTest.readingsWaitForMemory`.

**Cost.** While memory is short, a device may be read several times for one answer.
