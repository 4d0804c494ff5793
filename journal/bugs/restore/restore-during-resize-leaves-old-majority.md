# A restore left a growing group's old majority serving

**Found by** a model tester.

**How it showed.** Groups were growing from three to five. Two old members were cut off, and the restore succeeded without `--switched-off`. They went on acknowledging mail.

**Cause.** It counted a majority of the five, though only three had votes.

**Fix.** The map does not say who has a vote during a move, so the restore takes the worst case: of those that join or leave, only the silent ones.

**Test.** `StraysTest.aGroupThatIsGrowingMayStillGoByAMajorityOfItsOldMembers`, and the fault script of this name.

**Cost.** During a move, a restore may ask for `--switched-off` when it need not.
