# A log without one of its files passed for sound

**Found by** a model, as tester of 0.5.0.

**How it showed.** One server had lost the second of its three log files. It started with no warning, `trust-disk` took it, and an agent with three acknowledged messages was gone.

**Cause.** Files are recycled in any order, so a gap in their numbers said nothing. Entries that followed from nothing were dropped in silence.

**Fix.** Each ballot's record also states where its group's log ends (`disk/Statement`), and each file begins with one for every group. A group whose log falls short of that, or of its last entry, is damaged. That also covers a missing snapshot.
No later file can show that the newest is missing, so an empty file beside `wal/` names it (`disk/NewestSegment`).

**Test.** `ShortenedLogTest`, whose six cases of missing files fail on 0.5.0.

**Cost.** 17 bytes in each ballot's record, which 0.5.0 passes over, and one rename for each log file. No sync. Damage to entries that a snapshot covers no longer counts, once a statement follows it.
