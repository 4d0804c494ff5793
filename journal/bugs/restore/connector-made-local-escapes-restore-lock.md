# A connector that was made local escaped its lock

**Found by.** A model tester of 0.5.0.

**How it showed.** A command went through a shared connector, which was then made local. After the restore the breaker acted again.

**Cause.** Only connectors that were shared now got a lock, and the reported loss was dropped.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): the restarted host is unproved, and its lock shows the loss. A proof names its connectors, so making the change after the restore locks the host too.

**Test.** `UnprovedHostsTest.aConnectorThatIsMadeLocal`, and `faults/restore/connector-made-local-escapes-restore-lock`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
