# After a restore, settling a command sent the next of its sequence again

**Found by** a model, as tester of the operator's tools.

**How it showed.** An agent stepped a tap once its breaker was confirmed. After a restore the breaker's command was unknown, and an operator resolved it as acted 65 s later. The tap stepped a second time.

**Cause.** Turns on outcomes counted as old work only in the quiet minute, though old work waits for an operator.

**Fix.** A confirmed outcome of a command that may be from before the restore says so in its detail, and its turn's commands are withheld, however late. A sequence so ends at the first command that is resolved as not acted.
Starting the quiet minute again at each such outcome was rejected: other agents' commands would then be withheld, and resolving those would start it again, without end.
So **a later step that follows by a timer, by mail or on an arrival is still sent**. Telling it from new work needs a mark on every timer and letter, and would never end for an agent with a periodic timer. That is a known issue.
A tester of this fix showed three more ways, in `faults/restore/old-outcome-repeats-next-command`. One is fixed: a command that was already unknown in the copy is now marked too, by when it was recorded.
Two are open. A confirmation that waits in a paused agent's mailbox in the copy bears no time. And a step that follows a read is sent, since marking reads would never end for an agent that polls.

**Test.** `faults/restore/resolve-after-restore-repeats-next-command` and `RestoredCommandsTest`. [Locks](../../locked-devices.md) have since replaced this fix.

**Cost.** An operator resolves each step of such a sequence.
