# A backup went on across a fork within one term

**Found by** a model, by reading, and then in the simulator.

**How it showed.** After a [leader was resumed](../log/resumed-leader-forks-its-log.md), a backup added the new side's cuts to the lost side's, which pruning would then delete.
A salvage took a forked log that ended before its backup's cut for a laggard, and dropped it in silence.

**Cause.** The backup compared only terms and boots. A cut had a digest only for its last entry.

**Fix.** Before each cut, a backup asks each leader for its digest at the folder's newest cut. A copy also starts afresh if the next entries do not follow from its last digest.
A backup keeps its snapshot's [trail](snapshot-hides-a-fork.md), and a salvage compares a shorter log with that, or with the cut's own entries.

**Tests.** `LostFutureTest.noLaterCutIsAddedToItsBackup`, which was an expected failure, and `aSalvageNamesItsLogsThoughTheyEndBeforeTheOtherSidesBackup`. The fresh start of a copy has none.

**Cost.** At level 7, two more small calls to each group for each cut, and a file of up to 88 KiB beside each snapshot.

**What is left.** A log whose last term is not the cut's is compared only as far as it knows to have committed, since a sound group leaves such tails too.
