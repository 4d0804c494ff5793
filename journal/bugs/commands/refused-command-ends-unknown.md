# A command whose only call was refused ended as unknown

**Found by** reading, and shown by a model tester of 0.5.0 with the fault script of this name.

**How it showed.** A link was reset while an order was on its way. The gateway refused the only call that it got, and the agent heard `UNKNOWN`.

**Cause.** A host that was asked about an attempt which it did not know called it lost, since another process might have had it.

**Fix.** The question says whether this very process was given the attempt. If so, and it has forgotten no attempt at a command as new, it never got the order. The attempt is then put off.

**Test.** `LeaseTest.anOrderThatWasLostWithItsLinkLeavesNoDoubt`.

**Cost.** A field of level 7.

**What is left.** An attempt whose process has died, or whose agent was moved away first, still counts as one that may have acted.
