# A queue lost its comparator, and a map its access order

**Found by** a model, as tester of the fixes to values.

**How it showed.** A `PriorityBlockingQueue` came back in natural order, and a `LinkedHashMap` in access order came back in insertion order. So too a
bounded queue lost its bound, and a stack's view became a queue.

**Cause.** The read-back compared elements, and the comparators of a few classes.

**Fix.** `Containers` compares these too, and the write fails. A map does not tell its order, so one `get` is tried and undone.

**Test.** `ContainerTest`.

**Cost.** Each write tries each `LinkedHashMap`, and looks inside each ordered view by Java serialization. Not measured.
