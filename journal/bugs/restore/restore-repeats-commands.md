# A timer that waited in a copy operated its device again

**Found by** a model, as tester of the operator's tools.

**How it showed.** A gateway that stores ids acted twice for one timer, under two ids, and nothing said that time had gone back.

**Cause.** A turn that runs again records a new command, with a new id.

**Fix.** After [the step](restore-of-copies-made-in-turn.md), a command ends as unknown, unsent, if its turn ran on mail sent or a timer due before the stamp. So does any in the first minute, for what those set off, unless its turn ran on new mail from outside (`RestoreRules`). Outcomes and arrivals carry no time, so they are covered only in that minute, which `--quiet` lengthens.

**Test.** `faults/restore/restore-repeats-commands` and `RestoredCommandsTest`. [Locks](../../locked-devices.md) have since replaced this fix.

**Cost.** Each such command needs a `resolve`, also if it had never been sent.
