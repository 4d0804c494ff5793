# A host that had changed district was no witness of its former depot

**Found by** `RollbackSimulationTest`, in seeds 362 and 511 of 61 to 1,000. Seed 353 then showed a host that had moved there and back.

**How it showed.** Every server went back to before a host's move. Its new depot halted, but the former one served on without commits that only this host had seen.

**Cause.** A host shows a landmark only in its beats, and kept beating to the district of its newer map.

**Fix.** A host that has had no leader for some seconds, shows each depot that it has left its landmark (`host/FormerDepot`). It also asks a server for its district, which names one that it left before a restart.

**Test.** `WitnessTest.aHostThatHasMovedSinceTheImagesIsStillAWitnessOfItsFormerDepot`, which failed first.

**Cost.** No format. Such a host makes a few short calls every six seconds while its depot has no leader.

**What is left.** A host that has restarted does not find a depot that it only passed through. Its own depot halts all the same.
