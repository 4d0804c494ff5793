# A restore onto emptied servers forgot a replacement

**Found by** a model tester.

**How it showed.** A server was replaced after the backup, and all were emptied. The restore was refused, or dropped the new server and brought back the removed one.

**Cause.** A cluster file's version is always 1, so the backup's list of servers outranked it.

**Fix.** The file is taken as the later if it lists every server that answers, and one of those is neither in the other map nor revoked. The backup's other servers are then revoked.

**Test.** The fault script of this name, on every commit.

**Cost.** None.
