# A timer waited for ever behind mail for the agent that it would create

**Found by** a model, from reading the rules that hold timers.

**How it showed.** An agent sent 9 MB to a name, and set a timer that would have it created. The timer had not fired after ten simulated minutes.

**Cause.** Timers wait while their agent has a backlog or has used up its share, and nothing but that timer could end either.

**Fix.** While an agent's mail waits for a missing name, its depot lets each of its timers fire once when the first is 10 s late, and then after waits that double (`TimerPasses`).
A timer that finds its queue full gives up its pass, or it would stop the agent's mail. A queue that backed up after its name was found missing had forgotten that, and had no `unknown-receiver` alert. It now keeps it.

**Test.** `WaitsEndTest.aTimerFiresThoughItsAgentsMailWaitsForTheReceiverThatItWouldCreate`, and the three tests after it.

**Cost.** A new frame. An agent that only adds to such mail adds one round of timers for each doubling. A creation at the end of a long chain of timers takes very long.
