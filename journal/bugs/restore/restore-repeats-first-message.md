# A restore repeated the command of a creation's message

**Found by** a model, as tester of restore and upgrade.

**How it showed.** An agent was created from outside with a first message, and a backup caught it at its home. After the restore it landed again, and its breaker acted a second time under a new id.

**Cause.** The message was dated by its landing, so it passed for new mail from outside, which [may command at once](restore-repeats-commands.md).

**Fix.** The home's leader dates the creation. One from before the restore's stamp lands as of that time. The date is in the proposed record, so that all members encode the parcel alike. Earlier releases' creations have none, and count as old.

**Test.** `faults/restore/restore-repeats-first-message` and `RestoredCommandsTest`. [Locks](../../locked-devices.md) have since replaced this fix.

**Cost.** One number in each creation. If a home's leader has a slow clock, a creation just after the step counts as old, and its command ends as unknown. Speed was not measured.
