# A staying agent that landed on a removed host waited there

**Found by** a model, from reading the code.

**How it showed.** In the simulator, a host was drained and removed while an agent's parcel was on its way there. The agent handled no more mail. A sender's old map does the same.

**Cause.** An agent that had asked to stay was never rescued, even from a host on which it had never run.

**Fix.** Its depot diverts it, if its host is removed and it has yet to hear of its arrival. One that has run there [still waits for an operator](../access/revoked-host-hides-parked-agents.md).

**Test.** `RemovedHostTest`.

**Cost.** A flag in the record of a departure, at level 7.
