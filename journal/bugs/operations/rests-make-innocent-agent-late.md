# The waits after lost hosts made an innocent agent late

**Found by** the model that added [those waits](../commands/four-lost-hosts-pause-sound-agent.md), in the record check. No release had them.

**How it showed.** Seed 56102 was late twice in the default layout, on shared cores with a load average of about 140 on 32. In the first run an agent reached its fourth loss three times in two minutes.
In the second, which had the first fix below, another stood for 76 s through three waits.

**Cause.** Losses added up until 256 messages had passed, which took a busy agent longer than the next fault. A loss also counted if the agent had been put on a host that had already failed.

**Fix.** Unless a crash speaks against it, an agent that has handled mail since its last loss starts again from one. From the third loss it announces its next turn, and only a loss during such a turn counts.

**Test.** In `LostHostsTest`: `lossesDoNotAddUpWhileItGetsOnWithItsBacklog` and `hostsOnWhichItNeverRanCostOneShortWaitAtMost`.

**Cost.** A killer that leaves no trace, and lies deep in a backlog, can end a few more hosts before its first wait.

**The seed still fails.** A third run, with both fixes, was late and then stalled. Its late agent had no such wait. A planted failure had paused it, and the check's operator took over a minute to resume it,
while plain looks at that agent went unanswered. The load average was about 170, and builds and a simulation shared the cores. That this was the cause is likely, and not shown.
