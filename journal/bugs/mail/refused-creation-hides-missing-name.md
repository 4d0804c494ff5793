# A creator that kept trying behind its own mail had no alert

**Found by** a model, from reading the fixes to memory and flow control. Another showed it.

**How it showed.** An agent wrote to a name, and then tried each second to create it. Each try came back, and no alert said that its mail waited.

**Cause.** [The refusal](create-overtakes-send.md) is right for as long as that mail waits: the creation's message cannot be both the first and in its sender's order. But a queue with a creation waits on a list of its own, which sends
only the creation, and so never heard that the name was missing.

**Fix.** That refusal marks the name as missing, so `unknown-receiver` stays. `hopmail recall` gets such an agent going, and so does a creation by anyone else.

**Test.** `CreationTest.aCreatorThatKeepsFailingBehindItsOwnMailHasAnAlert`, since [such a creation is no longer refused](failed-create-cannot-be-retried.md).

**Cost.** None.
