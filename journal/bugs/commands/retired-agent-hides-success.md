# Callers of a one-shot agent were told that they had failed

**Found by.** A model, as tester of the clients.

**How it showed.** `spawn` exited 1 after its job was done. A repeated `send` got "has retired". A reply turned into `410 retired` within 10 s.

**Cause.** `spawn` let its look at the new agent fail the command. An ended agent refused every opening, and was buried with its replies at the next sweep.

**Fix.** `spawn` reports the creation whatever the look says. An ended agent, and then its home, gives a lane that was open its last number. It keeps its receipts and replies for at least 30 s, and afterwards its home says "was saved". A first try kept them for a minute, which outlasted the patience of `MemoryBudgetTest`.

**Test.** `ShortStayTest`. Only the script covers `spawn`.

**Cost.** A retired agent with open lanes holds its memory 30 s longer. `spawn --json` can have a null `location`.
