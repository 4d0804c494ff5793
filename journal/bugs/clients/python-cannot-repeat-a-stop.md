# The Python client could not repeat a broadcast's stop

**Found by** a model that read the code.

**How it showed.** Against a mock server, the repeat failed with `retired` and gave no order. Couriers that the first stop had missed would go on.

**Cause.** An order over HTTP needs the agent's tag, and a coordinator that has ended has none.

**Fix.** The client then retires each courier that is left, before it raises `retired`.

**Test.** `test_a_repeated_stop_of_a_broadcast_retires_the_couriers_that_are_left`.

**Cost.** None.
