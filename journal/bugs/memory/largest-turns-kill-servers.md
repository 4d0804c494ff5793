# Turns just under the limit ended servers of 512 MiB

**Found by.** A model, as tester of load and memory.

**How it showed.** Six agents on six hosts each rewrote 22.5 MiB, within the budget, and servers ran out of heap 6 to 8 times.

**Cause.** Each host could have a turn of any size under way, and its copies on the way through the log were outside the budget.

**Fix.** A host asks before it sends a turn or a reading over 1 MiB (`LargeFrames`), and the leader grants those in turn, within `Headroom.transit` (`LargeRoom`). A grant lasts until its record is applied. One on a thin line gives up its place after 5 s. The first try kept the turn's frame without copying it, and sent an empty buffer: `HeavyTurnsTest` caught that. [Several depots on one server](large-turns-in-many-depots-end-servers.md) came later.

**Test.** `TransitTest.hostsSendLargeTurnsAFewAtATime`.

**Cost.** A round trip and a copy on the host for each such turn, and two new frames. Not measured.
