# A restore announced a hold that older servers did not keep

**Found by** a model that tested the fixes.

**How it showed.** The new CLI restored onto emptied servers of 0.5.0 and said that other clients were refused. A revoked admin was obeyed.

**Cause.** A hold is an entry among the revocations, which 0.5.0 ignores.

**Fix.** A restore whose map holds clients asks each server for level 7 as it stages, so a server of 0.5.0 refuses it while nothing has changed.

**Test.** `RollingUpgradeTest.aRestoreThatMustHoldClientsIsRefusedByServersThatWouldNot`, and `faults/restore/hold-is-announced-but-not-kept`.

**Cost.** Such a restore needs this release on the servers, or 0.5.0's own command. A server that is taken back to 0.5.0 during a hold still ignores it.
