# SIGTERM stopped a host with a command under way

**Found by** a model, as tester of devices.

**How it showed.** Its only agent stood still for a hop. The host logged "stopping with 0 agents", and the outcome was unknown.

**Cause.** The host counted the copies that it had loaded. An agent that is paused or waits for its hop has none, but its commands go on.

**Fix.** Each pulse tells the host how many agents are seated on it and not parked, and it waits for those. If the roster cannot be reached, it still waits for the attempts under way.

**Test.** `DrainSafetyTest.aStoppingHostKnowsOfAnAgentThatHasNoCopy`. The wait without a roster has no test.

**Cost.** A pulse has one more number. A host stops up to a beat later.
