# A cached getter made a write quadratic

**Found by.** A model, as tester of the last fixes to values.

**How it showed.** 2,000 objects that referred to their owner took 15 s to write, and 4,000 passed a handler's limit.

**Cause.** Each getter's trial wrote and read all that its object reached.

**Fix.** [The same fix](cached-getter-still-dropped.md).

**Test.** `HelperMethodTest.aCacheCostsNoReadOfItsOwn`.

**Cost.** That fix's.
