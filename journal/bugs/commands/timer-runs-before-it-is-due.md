# A timer's turn could show a time before the timer was due

**Found by** a model, as tester.

**How it showed.** While clocks jumped, 3 of 6,884 timers ran with `turn.now()` before `timer.due()`. The docs allow only for late timers, and tell handlers to compare the two.
One that acts only once its time has come would have done nothing, and its timer would have been gone.

**Cause.** A host reads its clock once to choose the due timers, and again as each turn starts. Other turns can run in between. Meanwhile the clock may be set back,
or new answers from the servers may lower its correction.

**Fix.** A timer's turn starts no earlier than the timer is due. The clock did show that time, so the turn is like one that began just before the clock went back.

**Test.** `EarlyTimerTest`, and the script, in which 9 of 680 timers were early without the fix.

**Cost.** That one turn's `turn.now()` is ahead of the clock, by at most the step back.
