# A host that had changed district was no witness of its former depot

**Found by** `RollbackSimulationTest`, in seeds 362 and 511 of 61 to 1,000.

**How it showed.** Every server went back to before a host's move. Its new depot halted, but the former one served on without commits that only this host had seen.

**Cause.** A host shows a landmark only in its beats, and kept beating to the district of its newer map.

**Fix.** A host that has had no leader for some seconds, and remembers another depot, asks a server for its district. If the answer names another depot, it shows that one its landmark (`host/FormerDepot`).

**Test.** `WitnessTest.aHostThatHasMovedSinceTheImagesIsStillAWitnessOfItsFormerDepot`, which failed first.

**Cost.** No format. Such a host makes one short call every six seconds while its depot has no leader.
