# A restore brought back a removed grant

**Found by** a model that read the manual.

**How it showed.** In the simulator, the restored map had grants that had been removed after the backup, and one of a revoked client.

**Cause.** Grants came from the backup alone.

**Fix.** A removal's entry among the revocations now names the grant by a digest. A restore drops each grant that a later entry names, unless the servers' map has it again. If no server remembers, its holder is [held](restore-admits-revoked-host.md).

**Test.** `RestoreTest.aGrantThatWasRemovedSinceStaysRemoved`.

**Cost.** 37 bytes more in the map for each removal. One that a leader of 0.5.0 decided has no entry.
