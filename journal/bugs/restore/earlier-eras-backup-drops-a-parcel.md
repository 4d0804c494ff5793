# A salvage with an earlier era's backup dropped a hopping agent

**Found by** a model tester of 0.5.0, by reading. It was then shown in the simulator, and not on real processes.

**Symptom.** An agent on its way to a lost depot was listed as lost, though its parcel was whole.

**Cause.** Parcels are numbered anew in each era, so the backup's depot seemed to have landed it.

**Fix.** Landed numbers count only within one era. Otherwise the agent's highest incarnation decides.

**Test.** `SalvageTest.anEarlierErasBackupSaysNothingOfThisErasParcels`, which fails without the fix.

**Cost.** None.
