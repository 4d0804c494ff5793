# A restore took back where devices are

**Found by** a model, as tester of the operator's tools.

**How it showed.** A breaker was rewired to another host after the backup. After the restore `hostOf` named the old host, and the command went to its gateway.

**Cause.** A host reported its labels and devices once, and the roster went back to before that.

**Fix.** A host reports again 15 s into each session, which another fix brought, and at once when its depot's term has leapt as only a restore makes it. For a host that is off, the roster has only the backup's word. An answer from the moment before a report is kept for 10 s, like any other.

**Test.** `faults/restore/restore-keeps-old-devices`.

**Cost.** One call for each host after a restore.
