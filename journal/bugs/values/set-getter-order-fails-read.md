# A getter's set failed a read by its order

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** State from 0.3.0 with a getter that gave `Set.copyOf(visits)` could not be read by another JVM.

**Cause.** The stored value and the getter's were compared as arrays, in order. It is a twin of [a changing getter](changing-getter-fails-reply.md).

**Fix.** Order does not count where the getter's type is or holds a `Set`, or is `Collection`.

**Test.** `ChangingGetterTest.aSetMayComeInAnyOrder`.

**Cost.** The comparison is quadratic at worst; not measured. A list that is copied from a hash set is still compared in order.
