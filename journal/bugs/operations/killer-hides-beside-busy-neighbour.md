# An agent that was never the only suspect ended hosts for ever

**Found by.** It was a known bug of 0.7.0 (K35).

**How it showed.** A killer that passed at each second try was never paused beside a busy neighbour. Nor were two killers that left no trace on one host, or an agent whose command did.

**Cause.** Each rule needed a death that pointed at one agent, and a command's lost attempts had no count of the waits between them.

**Fix.** [Three rules](../../whom-to-blame.md#from-080-killers-that-are-never-the-only-suspect), at level 9.

**Test.** `faults/operations/killer-hides-beside-busy-neighbour`, and `SharedBlameTest`, whose first four tests were expected to fail.

**Cost.** Agents that three crashes have found at work run one at a time, with a commit before each turn, until ten minutes after the last. Two busy ones then do half as much.
