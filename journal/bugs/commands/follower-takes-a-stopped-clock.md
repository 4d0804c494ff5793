# A follower took the time of a member whose clock had stopped

**Found by** a model, in `hopmail verify --overload`.

**How it showed.** A read with a deadline of 2 s expired after 0.2 s, soon after a fault had slowed a leader's clock. In a second run, which logged the steady clocks' steps, followers went back by 1,974 ms.

**Cause.** A follower took any quick answer, even from a member that had lost time. Its commands were then too young until it heard from another, and newer ones too old. That this expired the read is inferred.

**Fix.** It ignores an answer that is over a second behind what its own doubt allows.

**Test.** `SteadyClockAnswersTest.aFollowerTakesNoTimeFromAMachineThatWasSuspended`.
