# An empty set was written and could not be read

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** A record copied its set with `EnumSet.copyOf`. An empty one was committed, and the next read paused the agent.

**Cause.** The shortcut of [constructor-scales-array-again](constructor-scales-array-again.md) never gave the constructor the collection that the
reader would.

**Fix.** The same. The write throws.

**Test.** `RoundTripTest.refused`.

**Cost.** No more.
