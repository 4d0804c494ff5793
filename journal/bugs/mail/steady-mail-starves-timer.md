# Steady mail starved an agent's timers

**Found by** a model, as tester of stress and limits.

**How it showed.** A timer that was due after 2 s had not fired after 90 s and 26,208 other turns.

**Cause.** The timer was planned behind up to 64 messages, and a job ended after 256 KiB, before it came to the timer.

**Fix.** A timer that was crowded out of one job opens the next. Then mail goes first again. That also holds for a suspect, whose jobs have one turn.

**Test.** `StarvationTest.aTimerFiresThoughMailAlwaysFillsItsJob`.

**Cost.** None expected. Not measured.
