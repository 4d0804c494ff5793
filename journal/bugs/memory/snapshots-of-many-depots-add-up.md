# A server was sent the large values of all its depots' snapshots at once

**Found by** a model, from reading [the fix for large turns in several depots](large-turns-in-many-depots-end-servers.md).

**How it showed.** In the simulator, four values of 17 MiB were on their way to one returning server at once. No real server was seen to end: one of 512 MiB took six snapshots with a value of 22.5 MiB each, and nine with 16.6 MiB, before the fix.
But the receiver gathers each in a buffer of up to twice its size, beside its old state, so nothing but timing kept it within its heap.

**Cause.** A value is never cut across chunks, and each group's transfer had its own window.

**Fix.** A chunk over 4 MiB waits at the turnstile that large entries pass on their way to that server (`SnapshotTransfer`). The leader keeps it in memory only in its turn, and gives its place up after 5 s without progress.
A server's own snapshots were already written one at a time. Small pieces still have a window of 4 MiB for each group, as entries have.

**Test.** `SharedServerTest.aServerIsSentTheLargeValuesOfItsSnapshotsAFewAtATime`, and `transfersThatAreCutOffInsideLargeValuesGoOn` for the turnstile's own risk. It has no script.

**Cost.** A large chunk that must wait is read from the disk twice, and other groups' large entries for that server wait behind it. Not measured.
