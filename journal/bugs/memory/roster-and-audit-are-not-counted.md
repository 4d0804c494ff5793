# The map, devices, audit trails and pointers were not counted

**Found by.** `CountedSizesTest` and `UncountedMemoryTest`, after [the first fix](names-are-not-counted.md).

**How it showed.** The roster counted nothing for 200 hosts, revocations or devices, which took about 100 KB each time, nor for 857 KB of audit entries, nor for a restore's locks. No server counted its own copy of the map.
A depot left out its audit trail and the names in its pointers. It counted too little for receivers with very long names.

**Cause.** Each had a flat estimate, or none. A home counted one byte for each character of a name.

**Fix.** Each is counted by its texts' lengths, as it changes. No rule of the log reads these counts, so no format changes.
The roster refuses no host or device for want of memory: each host's devices are limited, and only an admin adds hosts. Agents' growth waits instead.

**Test.** The same two, which measure the objects with JOL.

**Cost.** Growth waits a little sooner.
