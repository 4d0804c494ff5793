# Killers on one host hid each other

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** Five agents that stayed on one host each got a message that halted it. After two minutes up to three were not paused.

**Cause.** A report waited for the host's next beat, and the next killer came first. Suspects also ran side by side, so all of them rested longer for a crash that named only one.

**Fix.** The report goes out as the session begins. While a host still repeats it, for about 50 s, its suspects run one at a time. The first change alone left three of five unpaused in the simulator.

**Test.** `CrashReportsTest.fiveKillersThatStayOnOneHostAreAllPaused`.

**Cost.** Each killer ends the host up to twice after the first three crashes. In those 50 s a slow suspect delays the host's other suspects.
A report is still lost if the process ends before it is sent, which costs one more crash.
