# A host that came back ended each server in turn

**Found by.** A model, as tester of load and memory.

**How it showed.** 225 agents of 2 MiB were loaded again on 1 GiB heaps, and leader after leader ran out of heap.

**Cause.** Reloads were paced by count, and each agent's whole state was encoded at once and kept until its last piece had gone.

**Fix.** `Loads` encodes an agent over 16 KiB only when there is room: `Headroom.transit`, which is 16 MiB and an eighth of the spare budget. Hosts take turns, each has at most half, and one load always goes.

**Test.** `TransitTest.aHostThatComesBackIsLoadedAFewAgentsAtATime`.

**Cost.** While memory is short, large loads to slow hosts can delay those to others. Not measured.
