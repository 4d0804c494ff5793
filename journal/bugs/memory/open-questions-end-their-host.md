# Many open questions ended their host

**Found by.** A tester of the fix that lifted the bound on open questions, before its release.

**How it showed.** An agent kept asking one that never replied. At 540,000 questions its host of 128 MiB ran out of heap, with no `no-room` alert. It did so again as it loaded the agent after a restart.

**Cause.** Each question has a timer, and both estimates of an agent's heap relied on there being at most 10,000. That for a load counted no timers, and that for a running agent gave each only 150 bytes beside its size.

**Fix.** Both give a timer 300 bytes.

**Test.** `faults/memory/open-questions-end-their-host`, and `AgentLoaderTest.itsTimersCountTowardItsSize`.

**Cost.** A host admits fewer agents with timers before it reports `no-room`. It passes over a copy's values once more as it loads it.
