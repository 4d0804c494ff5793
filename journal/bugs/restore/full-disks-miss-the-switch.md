# Servers with full disks never switched to a restored era

**Found by** a model that tested the fixes.

**How it showed.** Every server's disk filled between a restore's seal and its announcement. Once there was room again, all three still refused every link.

**Cause.** A server that could not note the new era relied on a peer to name it again, and every peer had stopped too.

**Fix.** It tries the write again every 2 s. If every server is also restarted before its disk has room, none has the note, and the restore must be run again.

**Test.** The script. It needs a file system of its own, so there is no unit test.

**Cost.** None.
