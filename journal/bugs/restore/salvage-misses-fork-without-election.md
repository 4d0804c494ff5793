# A salvage missed the side that `trust-disk` had left behind

**Found by** a model tester, on real processes.

**How it showed.** A group went on by `trust-disk --accept-loss`, and the disk with the lost messages turned up. A salvage dropped them in silence, and ignored `--prefer`.

**Cause.** A folder knows of no commit after its snapshot, so those entries passed for a deposed leader's tail.

**Fix.** A log's history names the latest term whose leader had a trusted disk's vote. Copies that differ in that are compared by their last entries, committed or not.

**Test.** `SalvageTest.andThoseOfASideThatHeldNoElectionWhileTheOtherWasTrusted`, which failed first, and the script of this name.

**Cost.** One number in each roll, at level 7. Such a salvage also asks for `--prefer` if the tail never committed.
