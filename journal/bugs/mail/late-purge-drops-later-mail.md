# A late copy of an order was obeyed again

**Found by.** A model, as tester with a record of requests and a checker of its own.

**How it showed.** A copy of a purge waited in a cut line while 40 other orders were given. When the line healed, it dropped three messages that had been acknowledged since.

**Cause.** An agent knew a repeat only by its last 32 tokens, and obeyed whatever it did not know. An order that had timed out, or had been refused without a record, needed no other orders to land late.

**Fix.** An agent counts the orders that it judges, and an order names the count that it follows. The first call only learns the count, so it can be refused without a record. A call at another count is told the new one while the tokens prove that it was not obeyed, and otherwise that its fate is unknown. Each count has a call of its own (`client/AgentOrder`). An order that timed out can still land until another is judged, as its caller was told.

**Test.** `LateOrderTest`, with frames held for minutes. In a quarter of the simulator's seeds, `LateOrders` holds copies back until the agent has forgotten them. Its check first threw inside a future, which swallowed it; the mutant `late-order-obeyed` showed that.

**Cost.** A round trip more for each order. At first the count was committed too, which `ReturnTest` noticed. Of many orders at once for one agent, one wins each round, so their cost grows with the square of their number. Not measured. The count is new in format 4.
