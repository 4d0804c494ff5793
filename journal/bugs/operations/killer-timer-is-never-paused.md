# A timer that killed hosts was never paused while mail kept coming

**Found by** a model, as tester of stress and limits.

**How it showed.** Hosts ended 25 times in 30 s, and the agent was still running.

**Cause.** Any turn on mail cleared the count of lost hosts, and on each new host mail ran before the timer.

**Fix.** At each loss the depot notes what could have been running: the arrival, up to 256 entries, and up to 64 due timers by name (`Suspicion`). Only their passing clears the count. A noted timer that never runs is forgotten after ten minutes. A suspect's timer now takes turns with its mail, so it is announced and blamed. The first version judged "due" by the leader's clock, so a timer on a host whose clock was ahead was never noted. The records now carry that host's lead.

Blame is by input. An agent whose inputs each end a host once, and then pass on another, is still not paused, unless it calls `System.exit`.

**Test.** `BlameTest.aTimerThatKillsHostsIsPausedThoughMailKeepsComing` and `aTimerIsBlamedThoughItIsNotDueByItsDepotsClock`.

**Cost.** New components of `Health`, `Attach` and `Depart` in format 4. After two losses, an agent whose due timer was then cancelled pays one more commit a turn for up to ten minutes. Not measured.
