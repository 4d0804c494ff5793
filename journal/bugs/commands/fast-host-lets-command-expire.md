# One fast host let a command expire

**Found by** a model tester of [the fix for slow servers](slow-servers-stretch-outside-deadline.md), which caused it, with the fault script of this name.

**How it showed.** A host was 28 s fast. A command with `turn.now().plusSeconds(30)` had no attempt after its third second, and expired.

**Cause.** The host's own clock stopped attempts for every deadline that an agent set, also one that was counted from the servers' time.

**Fix.** A turn's time is in microseconds. A deadline that lies whole milliseconds after it was counted from it, and the host's own clock has no say in that one. This replaces the exception for the default minute.

**Test.** `WrongClockTest.aFastHostGivesACommandAllTheTimeThatItsTurnCounted`.

**Cost.** One deadline from outside in a thousand passes for such a one, and is judged by the servers alone, as in 0.5.0.

**What is left.** For any other deadline, a fast host [looks like slow servers](../../undecidable-clocks.md).
