# After a restore's quiet minute, the next command of a sequence was sent again

**Found by** a model, as tester of [the fix for settled commands](resolve-after-restore-repeats-next-command.md).

**How it showed.** A tap stepped twice if the step followed a confirmation that had waited in a paused agent's mailbox, a read, or a timer.

**Cause.** Old work was told by marks on mail, timers and outcomes, and by the first minute. What that work set off later bore no mark.

**Fix.** The marks and the minute are gone. A device that was commanded after the backup is [locked](../../locked-devices.md) until an operator unlocks it.

**Test.** `faults/restore/old-outcome-repeats-next-command`, `RestoredCommandsTest` and `RandomRestoresTest`.

**Cost.** A sync on the host for each command to a local connector.
