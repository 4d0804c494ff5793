# One agent's large commands made a neighbour's small ones expire

**Found by** a model that tested the fixes. 0.5.0 did not have it.

**How it showed.** Beside 60 commands of 1 MB on a line of 8 Mbit/s, 2 to 4 of 24 commands of 2 KB expired unsent.

**Cause.** The new bound on a link's backlog held back every command of over 1 KiB, and the large ones kept it full.

**Fix.** Commands of up to 16 KiB, which pass bulk on a link, have 8 MiB more.

**Test.** The script, which failed first.

**Cost.** Up to 8 MiB more on each link.
