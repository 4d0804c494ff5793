# A burst of orders took minutes, and a drain acted after a later undrain

**Found by** a model, as tester of the fix for [late-roster-order](late-roster-order.md), which caused it.

**How it showed.** With servers 5 ms apart, the slowest of 70 orders took a minute. Six of twelve hosts ended up draining, though their later undrain had been answered.

**Cause.** Of the orders that name one count, one is obeyed, so N orders cost N*N/2 round trips. Each new count had a fresh timeout, so an order outlived its caller.

**Fix.** A client gives its orders to the roster one at a time, in order. An order's wait and all its calls share one timeout. Orders to agents already had one timeout.

**Test.** `RosterOrdersTest`: `aBurstOfOrdersIsObeyedInTurnAndSoon` failed before. `anOrdersWaitForItsTurnCountsAgainstItsTime` guards the new queue.

**Cost.** An order that waits holds up that client's later ones, until its timeout at most. Orders of different clients still race. Not measured.
