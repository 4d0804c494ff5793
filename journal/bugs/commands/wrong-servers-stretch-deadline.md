# A wrong clock on most servers stretched a deadline

**Found by** a model, as fixer of [the fast host's deadlines](k8-fast-clock-stretches-deadline.md). It has no script.

**How it showed.** In the simulator, two of three servers were an hour ahead, and a command was given 5 s. The clocks were mended, and it acted over 20 s later.

**Cause.** A deadline is an instant, so setting the clocks back gave it that much more time.

**Fix.** The time that judges a command is never before its recording plus its age by monotonic clocks. The leader counts that age from when it first saw
the command (`EffectAges`), and a host carries it from one attempt to the next (`EffectClock`), so either may be replaced. A command that was recorded
over 5 s in the future is of unknown age, and expires with that reason. If the host and one member stand against the rest, the later time counts.
`clock-skew` is now also raised when the host agrees with its leader, but not with the majority.

Since 0.5.0 the age comes from [a steady clock](../../steady-clock.md). [Two cases cannot be decided](../../undecidable-clocks.md).

**Test.** `WrongClockTest.aWrongClockOnMostServersStretchesNoDeadline`, `aSmallStepBackStretchesNoDeadline` and the two after that.

**Cost.** Setting most clocks back may expire waiting commands and reads early. The leader keeps a number for each unfinished effect, and an order has one more. Speed not measured.
