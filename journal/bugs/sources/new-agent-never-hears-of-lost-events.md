# A new agent never heard of lost events

**Found by** a model, testing 0.7.0.

**How it showed.** A full disk lost the three events that would have created their agent. It got only the fourth.

**Cause.** Every notice for an agent that did not exist was dropped.

**Fix.** A gap waits for its agent, and creates it as its events would. While a queue has no file, a loss is acknowledged only once the agent has the gap, since a reboot would hide it.

**Test.** `faults/sources/new-agent-never-hears-of-lost-events`

**Cost.** A host that is cut off and cannot write a queue's first file hangs up on its station, until either is mended.
