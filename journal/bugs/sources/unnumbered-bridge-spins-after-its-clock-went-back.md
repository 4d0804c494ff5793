# A bridge spun after its clock had gone back

**Found by** a model tester of 0.8.0, as a lead.

**How it showed.** With `--at-least-once` and only the right to send, it sent one message again and again, until its clock had caught up.

**Cause.** It may not ask for an agent's last position, and so tried each next number.

**Fix.** It then leaps, twice as far each time, up to a day's numbers.

**Test.** `BridgeTest.aBridgeThatMayNotReadPositionsSoonPassesThoseOfAClockThatWasAhead`.

**Cost.** A few dozen round trips at each start, while the numbers are ahead of the clock.
