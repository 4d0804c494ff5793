# A change of leader during a drain cut commands short

**Found by** a model, as tester of devices.

**How it showed.** The host was well throughout. Its agent was moved at once, the running command ended as unknown, and the next was never performed.

**Cause.** A drain waited only for hosts in session, and a new leader has none at first. A staying agent also counted as parked as soon as a load of it was held back, even with a command under way.

**Fix.** A drain waits until the host is declared down. A load that is held back no longer parks its agent.

**Test.** `DrainSafetyTest.aNewLeaderLetsTheCommandsFinishFirst`, for an agent that stays and one that does not.

**Cost.** A drain of a dead host waits for it to be declared down, for agents with unfinished commands only.
