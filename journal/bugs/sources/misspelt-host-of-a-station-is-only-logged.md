# A station's misspelt host was only logged

**Found by.** What [an earlier fix](station-of-unknown-host-is-never-dialled.md) had left.

**How it showed.** A machine's own `cluster.toml` left a station to `hots-0`. Nobody dialled it, and `status` was healthy.

**Cause.** A host skips other hosts' stations, and cannot know which hosts there are. It must not refuse them, since each file of 0.7.0 has the whole fleet's.

**Fix.** From level 9 a host reports those names. The roster raises `stray-station` for one that the cluster has never had.

**Test.** `faults/sources/misspelt-host-of-a-station-is-only-logged`, which failed before.

**Cost.** A host reports at most 1,024 names, with each session. A slip beyond those is still only logged.
