# Agents were rescued onto a host that ran nothing

**Found by** a model tester of the rule for clocks, as a lead.

**How it showed.** In the simulator, all of a dead host's agents went to a neighbour whose clock nobody bore out, and stood still there.

**Cause.** Such a host is in session, which was all that a rescue asked.

**Fix.** Its depot shuns it, as it does a host that lacks the code.

**Test.** `WrongClockTest.nobodyIsRescuedOntoAHostThatCannotCheckItsClock`.

**Cost.** None. Another district's depot does not know, and [may still send agents there](far-rescue-onto-unchecked-clock.md). `clock-skew` names the host.
