# A failed creation could not be tried again

**Found by** a model, in a review of the fault scripts.

**How it showed.** A creation named an unknown host and came back. A later turn's mail was waiting for the name by then, so every further creation came back too. 100 of 100 messages neither arrived nor came back.

**Cause.** Two promises conflict when an agent creates a name that its own mail waits for: one sender's order, and that the creation's message is first. [0.4.0 kept both by refusing the creation](create-overtakes-send.md).

**Fix.** Order wins. The home creates the agent with an empty mailbox, and the creation's message keeps its place in its sender's queue. A creation also waits for no room in that queue, since it may be all that can empty it.

| Considered | Why not |
|---|---|
| Put the message first, as 0.3.0 did | It breaks the order of one sender's mail, which is the main promise |
| Let only a retry take its failed creation's place | It breaks that order too, and an agent that writes before it creates would still wait for ever |
| Return the waiting mail | That mail is for whoever gets the name, and an agent without `onUndeliverable` would lose it |
| Carry the waiting mail in the new agent's parcel | It would also be ahead of other senders', but a parcel has no room for a full queue |

**Test.** `CreationTest`, the simulator's workers, which now write before they create, and `faults/mail/failed-create-returns-later-turns-mail`, whose creator tries again itself.

**Cost.** Such a new agent gets other mail before the message that created it.
