# A drain ended each server in turn

**Found by.** A model, as tester of load and memory.

**How it showed.** 22 agents with 16 MiB of waiting mail each, on 1 GiB heaps. Each new leader encoded all the committed parcels again.

**Cause.** That of [the rescue](rescue-with-outboxes-ends-servers.md).

**Fix.** The same. A leader also encodes the parcels that it inherits only as there is room.

**Test.** The same.

**Cost.** The same.
