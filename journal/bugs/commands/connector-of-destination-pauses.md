# A command behind a hop paused its agent, if only the destination had the connector

**Found by** a model, as tester of writing agents.

**How it showed.** The handler failed three times with "has no connector named".

**Cause.** The host judged the connector as if the command were its own, before the depot could put the turn off.

**Fix.** That of [command-then-home-acts-at-home](command-then-home-acts-at-home.md). The host knows that the command is for another, and leaves the connector to that one.

**Test.** `CommandPlaceTest.onlyTheDestinationNeedsTheConnector`.

**Cost.** No more.
