# A set that a constructor sorted was refused

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** A record whose constructor made its comparator with `Comparator.comparing` could not be stored.

**Cause.** Comparators were compared by `equals`, and each call makes a new one.

**Fix.** `Containers` compares what they were made from. Their class alone would not do, since all that `comparing` makes share one.

**Test.** `ContainerTest.aConstructorMayMakeItsComparatorAnew`.

**Cost.** Not measured.
