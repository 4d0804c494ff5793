# A host's leak paused a sound agent beside busy neighbours

**Found by.** A tester of [the rules for shared blame](../../whom-to-blame.md#from-080-killers-that-are-never-the-only-suspect).

**How it showed.** A library's thread leaked the heap. A sound agent that filled a buffer of 16 MB twice a second was paused at the seventh crash, though a neighbour was always at work. 0.7.0 paused nobody in ten.

**Cause.** A crash counts against a suspect if it comes in one of its short turns, since another cause would seldom meet those. But a heap runs out at the largest allocation, and not at a random moment.

**Fix.** Such a crash does not count if less than a quarter of the heap was free as the turn began.

**Test.** `faults/operations/leak-pauses-agent-beside-busy-neighbour`.

**Cost.** Beside busy neighbours, an agent that ends hosts and then passes is not paused while their heaps are that full, as in 0.7.0. A turn that needs over a quarter of the heap can still be blamed for a leak.
