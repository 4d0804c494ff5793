# A fault script depended on which inode a new folder got

**Found by.** A model, in a run of CI.

**How it showed.** In one run of 16, `second-upgrade-locks-devices` could not run. Every group waited with "too few of its disks are sound: server-0's is old".

**Cause.** The script's, not Hopmail's. A server finds its restart evidence by its data folder's path and inode. The script deleted each folder and copied an older one there,
which now and then got the same inode. The evidence then showed, rightly, that the disk had gone back, though the script is about disks that nothing gives away.
With the inode kept on purpose, the same message came at once.

**Fix.** `delete_disk` keeps the old folder open, so that its inode cannot be reused. The scripts that empty or replace a server's folder now use it. Their checks are unchanged.

**Test.** The other case has its own script, `second-upgrade-in-place-waits`: every group must wait, and after `trust-disk` the breaker must not act again.

**Cost.** None.
