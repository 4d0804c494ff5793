# A command that waited in a copy acted a second time

**Found by** a model, as tester of the operator's tools.

**How it showed.** A device without ids got the same command before and after a restore.

**Cause.** The copy had it as never released.

**Fix.** [The step](restore-of-copies-made-in-turn.md) counts every unfinished command as one that may have acted, and so does the landing of an agent that was in a parcel. It is tried again only where ids are stored.

**Test.** `faults/restore/restore-repeats-queued-command` and `UnfinishedCommandsTest`.

**Cost.** Each such command needs a `resolve`.
