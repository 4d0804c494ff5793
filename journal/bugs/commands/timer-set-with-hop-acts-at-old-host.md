# A timer that was set with a hop commanded the old host

**Found by** a model, as tester of devices.

**How it showed.** Only if the hop had to wait.

**Cause.** Work counted as older than the request by comparing two clocks, and older work acted at the old host.

**Fix.** That of [command-then-home-acts-at-home](command-then-home-acts-at-home.md). No times are compared.

**Test.** `CommandPlaceTest.aTimerThatIsSetWithTheHopCommandsTheDestination`.

**Cost.** No more.
