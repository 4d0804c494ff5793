# A former leader of five took itself for one that had gone back

**Found by** a model, by reading the [check for resumed leaders](resumed-leader-forks-its-log.md), and then in a unit test.

**How it showed.** A leader gave up its last two entries to its successor. A third leader had both, and sent the first back. On hearing of the second, the former leader counted as restarted.
With two members down, the group would then have waited for them.

**Cause.** The check took any entry of its own that a boot lacks for one that it had forgotten. In a group of three, entries that were given up never return.

**Fix.** A longer log proves nothing in a term of which this boot has dropped entries. A differing digest still does.

**Test.** `ResumedLeaderTest.aFormerLeaderOfFiveThatGetsHalfItsTailBackHasForgottenNothing`, which failed first.

**Cost.** None.
