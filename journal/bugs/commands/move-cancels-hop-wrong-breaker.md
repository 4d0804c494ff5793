# A move cancelled a waiting hop, whose command then opened another breaker

**Found by** a model, as tester of devices.

**How it showed.** "Go to B" waited for a slow command, with "open the breaker" behind it. An operator moved the agent to A, and A's breaker opened.

**Cause.** A move replaced the agent's own request without telling it.

**Fix.** A move is refused while the agent's own hop to another host waits. One to the same host waits with it.

**Test.** `CommandPlaceTest.aMoveIsRefusedWhileTheAgentsOwnHopWaits`.

**Cost.** An operator can no longer cancel an agent's hop by a move, and `CommandDefaultsTest` no longer expects that. Withdrawing the command or draining the destination ends it.
