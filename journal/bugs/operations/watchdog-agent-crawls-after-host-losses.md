# An innocent agent crawled after losing two hosts

**Found by** a model, as tester of 0.5.0 under recorded load.

**How it showed.** Each of its next 256 turns waited for a commit (`suspect-backlog-crawls`). With a watchdog timer every turn did for ten minutes, and its mailbox filled.

**Cause.** Two losses made an agent announce its turns. A timer that was due at a loss stayed suspected until it fired, which a watchdog never does.

**Fix.** Announcing begins at the third loss, and ends with the first message unless a host has [reported a crash](../../whom-to-blame.md#from-060-evidence) under that agent.
Without such a report, a timer that is no longer due is cleared after 2 s.

**Test.** In `LostHostsTest`: `twoLossesDoNotSlowABacklog` and `aWatchdogTimerDoesNotMakeLossesAddUp`. Both scripts.

**Cost.** [That of the rule](../commands/four-lost-hosts-pause-sound-agent.md). Four losses within 256 messages still cost a commit for each that is left.
