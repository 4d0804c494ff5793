# A host that had lost its agent still sent a queued command

**Found by** a model, as tester of connectors.

**How it showed.** A command waited for a busy Modbus line while its host froze. The agent was recovered elsewhere, and heard `UNKNOWN`. The host woke,
rejoined, and wrote the command 10 s later.

**Cause.** The last check before a write looked only at the deadline.

**Fix.** That check, `Command.late` or `lateAt`, also asks whether the attempt is called off (`Mandates`). It is if the host has just been paused, has not
heard its leader for 1.6 s, is in a session whose leader has not asked for the attempt, or hears that it was given up or that its agent has a new
incarnation. The attempt then ends as not sent. If the command still holds it is released again, even for a device without ids.

The tester proposed calling off only on the depot's question. That leaves the seconds between waking and rejoining, and all of a partition.

**Test.** `QueuedCommandTest`. Its first version cut the host off for only 5 s, in which the agent came back and the command rightly acted.

**Cost.** A command whose turn comes during an election waits for one more release. At first that [counted as a failure](called-off-commands-lose-drain.md). A
freeze just after the check is [still possible](k1-frozen-host-acts-after-resolve.md). Speed not measured.
