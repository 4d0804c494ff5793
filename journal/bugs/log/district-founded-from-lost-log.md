# A district was founded from the log of one that a restore took back

**Found by** a model, in the simulator, while fixing [its wider case](../restore/district-added-again-never-forms.md).

**How it showed.** A district was added after a backup, and again after its restore. One founder started on a disk with the first district's log before the second had formed. That log was elected,
and the lost agents returned. Twins: a copied disk held the new group, and a note of having left the first barred every candidate for good.

**Cause.** Both had one number, and nothing said when the second was made.

**Fix.** The edit that adds a district after a restore also revokes its number's logs with a lower restore stamp. Candidates show their stamp, and such a log gets no vote from a member that knows the map.
It stops leading once it hears that map, and is deleted once the roster confirms it. The member then starts anew. [Other designs, and this one's limits](../../reused-group-numbers.md).

A simpler rule, that every member refuses such a log, would have stalled the restore of a backup with the first district, when a spare spreads the later map. So those logs still elect each other, to be held.

**Test.** `DistrictAddedAgainTest`. Five of its new cases failed first. `aBackupOfTheFirstIsRestoredThoughASpareKnowsOfTheSecond` guards against that simpler rule.

**Cost.** One entry in the map for each such district, and a number in each poll, vote request and log status. No stored record changes. Speed was not measured.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `DistrictAddedAgainTest`.
