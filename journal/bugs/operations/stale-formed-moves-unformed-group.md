# A district that had not formed was moved, and never formed

**Found by** a model, as tester of restore and upgrade.

**How it showed.** A spare kept running through a restore, and spread the map with a district that was taken back, so the servers founded that anew during the hold. It was added again while a founder was down, and `servers replace` moved it. It never had a leader.

**Cause.** The roster remembered that a group of that number had a log. It is a twin of [the lost log's election](../log/district-founded-from-lost-log.md).

**Fix.** The roster takes such reports only from servers whose map is from after the restore, and those do not report a log that their map lacks or revokes.

**Test.** `DistrictAddedAgainTest.theFirstsLogDoesNotLetTheSecondMoveBeforeItHasFormed`, which fails with the rule removed.

**Cost.** None is known. Speed was not measured.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by its script.
