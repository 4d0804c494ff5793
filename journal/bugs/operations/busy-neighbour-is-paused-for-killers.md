# A busy agent was paused for its neighbour's crash

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** A sound agent worked through a backlog beside one killer, and then beside another. The second killer's first crash paused it.

**Cause.** A suspect runs alone only among suspects, yet one crash in such a turn counted as proof. The second killer was not yet a suspect, and ran beside it.

**Fix.** One crash is proof only if nothing else was at work. Beside another agent's handler it takes three, and beside its command or read two, on inputs that have not passed since.

**Test.** `CrashReportsTest.aBusyNeighbourIsNotPausedForOneKillerAfterAnother` and `aKillerIsPausedThoughAnotherNeighbourIsAtWorkInEachCrash`, and the script.

**Cost.** A killer that has company in every crash ends six hosts in place of four. Level 7 keeps an input with each crash.
