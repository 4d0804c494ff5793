# Mail passed a step after a large turn

**Found by.** A model tester of 0.8.0.

**How it showed.** After a turn of 300 kB, five waiting messages ran before the step of its empty group. They also passed a turn's second empty group, and a step whose agent hopped with an older timer. A retiring agent never ran such a step.

**Cause.** Only the job that began the group put its step first, and a job ends after 256 KiB. Apart from that, the step was an ordinary timer.

**Fix.** The timer's name now says that it is a next step, so every job and every copy knows (`step/NextSteps`). From level 9 a retirement spares it.
The name counts such steps in a row. A count in the host's copy would start afresh at each hop, and a loop that hops would never yield to mail.
A due time of 1970 would have needed no new name, but the depot holds hops for overdue timers, and shows the time to operators.

**Test.** `faults/mail/mail-passes-step-after-large-turn`, and five cases of `StepsTest` that failed before.

**Cost.** The 65th step in a row is an ordinary timer, so that mail and a retirement can end a loop. A copy that is loaded while its timers are held runs its mail first, since the step may need the room which that frees.
