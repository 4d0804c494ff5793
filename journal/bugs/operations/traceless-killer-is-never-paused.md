# An agent that had its hosts killed was never paused

**Found by** a model, before 0.6.0 was released. 0.5.0 paused such an agent.

**How it showed.** A handler that gets its process killed made its agent wait ever longer, and then ended a host every ten minutes for ever.

**Cause.** Only a host's report of a crash could pause an agent, and a kill leaves none.

**Fix.** [The waits are evidence too](../../whom-to-blame.md#waits-as-evidence). Five losses in a row pause an agent if each came in its announced turn, and no host was lost while it waited.

**Test.** `LostHostsTest.aKillerThatLeavesNoTraceIsPausedOnceHostsHaveOutlivedFiveWaits` and `aKillerThatLeavesNoTraceIsPausedWithoutItsSlowNeighbour`. `aHostThatIsAlsoLostDuringTheWaitsPausesNoAgent` guards the other side.

**Cost.** Such a killer ends eight hosts in about ten minutes, where 0.5.0 allowed four. Kills from outside that are timed to match pause a sound agent. Level 7 gains a counter.
