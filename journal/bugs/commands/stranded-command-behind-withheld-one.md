# A failed hop's command was not refused if a withheld one was behind it

**Found by** a model, as tester of [the fix that caused it](queued-command-outlives-failed-hop.md).

**How it showed.** In a restore's quiet minute a hop failed. Its command held the next hop, and acted on a later visit.

**Cause.** Stranded commands are sought from each queue's newest, and the search stopped at an unknown one. After a restore the newest can be unknown.

**Fix.** The search passes over unknown ones.

**Test.** None any more: a depot no longer withholds commands, since [locks](../../locked-devices.md) replaced that.

**Cost.** Each review looks at the unknown commands at a queue's end.
