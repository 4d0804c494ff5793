# After two restarts of a host, its agents waited for each other

**Found by** a model, as tester of stress and limits, from a known issue.

**How it showed.** An idle agent waited 12.5 s behind a neighbour's handler.

**Cause.** Every agent of a lost host was counted, and all suspects on a host ran one at a time.

**Fix.** An agent with nothing to run is not counted. Suspects run side by side, except one that the next death would pause (`Suspects`). Other suspects still wait for that one, which keeps a slow neighbour of a killer from being paused with it.

**Test.** `BlameTest.restartsMakeNoAgentWaitForItsNeighbour` and `aSlowNeighbourOfAKillerIsNotPausedWithIt`.

**Cost.** None expected. Not measured.
