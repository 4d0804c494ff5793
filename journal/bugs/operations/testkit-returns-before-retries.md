# The test kit returned between the attempts of a failing turn

**Found by.** A model, as tester of agents' own code.

**How it showed.** `onArrival` always threw, and `send` returned with the agent running.

**Cause.** An arrival or a timer that waited for its next attempt did not count as work.

**Fix.** After a handler throws, the kit lets time pass until the depot has run it again.

**Test.** `PausesTest.aSendWaitsOutTheAttemptsOfAFailingArrival`.

**Cost.** Up to 0.6 s more of simulated time after an exception.
