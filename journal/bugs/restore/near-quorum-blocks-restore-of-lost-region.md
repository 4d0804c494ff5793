# Near quorums refused the restore that a lost region calls for

**Found by** a model tester.

**Symptom.** With one of two near regions lost, a restore onto the three servers that were left said that too few answered.

**Cause.** The restore spreads the groups that it places, but checked them by the rule for a near depot's sites.

**Fix.** `Reseating` checks them as spread groups. The map keeps the wish for near quorums.

**Test.** `ReshaperTest.aRestoreAfterTheLossOfANearRegionTakesTheTwoSitesThatAreLeft`, which failed first, and the script of this name.

**Cost.** None.
