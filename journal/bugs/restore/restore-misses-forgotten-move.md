# A restore gave a moved device back unlocked

**Found by** a model, as what was left of [an earlier fix](device-lent-to-another-host-is-not-locked.md).

**How it showed.** In the simulator, a breaker was moved away from a frozen host and tripped. Every server was emptied. After the restore it tripped again.

**Cause.** The restore took the lack of a mark for proof that no device had moved, though only a roster that has served since the backup knows that.

**Fix.** Without such a roster, it marks every host that had a device in the backup, by the register or by its own report. A later restore of an earlier era does the same, since the first one's hold shows that the roster's line was broken.

**Test.** `RewiredDevicesTest.itIsLockedThoughNeitherItsHostNorAnyServerKnowsOfTheMove`.

**Cost.** After a restore onto emptied, stalled or new servers, those hosts are locked whole until `unlock --unproved --write-off`.
