# A salvage believed hops and retirements that a restore had undone

**Found by** a model tester, on real processes.

**How it showed.** An earlier cut was restored, and a group was lost before the next cut. A salvage filled it from the folder's newest cut, and dropped a living agent from a sound depot as an older copy.

**Cause.** The census compared incarnations and retirements of different eras.

**Fix.** What a later era says of an agent outranks all that an earlier one says (`restore/Census`). The question also says when its cut has been undone.

**Test.** `SalvageTest.aRetirementThatARestoreUndidEndsNoAgent` and `norDoesAHopThatItUndidOutrankThePresentCopy`, which failed first, and the scripts `salvage-takes-undone-retirement` and `salvage-takes-undone-hops`.

**Cost.** None.
