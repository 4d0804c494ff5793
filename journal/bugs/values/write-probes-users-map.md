# A write ran a map's own eviction, and broke a loop over it

**Found by.** A model, as tester of the fixes to values.

**How it showed.** A map's `removeEldestEntry` saw made-up keys, and mailed word of an entry that it never evicted. A write inside a loop over a map in access order threw. Replies with such a map, or a bounded queue, were refused too. 0.3.0 did none of this.

**Cause.** [The check for an access order](container-loses-its-order.md) tried the map itself, or put keys into a clone of it.

**Fix.** It tries only a clone, and gives no key to one that evicts. Such a class is refused where it would be read as another, which loses its eviction. Values for outside readers are not checked for these rules.

**Test.** `ContainerTest.aWriteShowsAMapNoKeyButItsOwn`, `aMapMayBeWrittenInALoopOverItself` and `anOutsideReaderLosesNothingWithAnOrderOrABound`.

**Cost.** A shallow copy of each `LinkedHashMap` that is written. Not measured. A class that evicts, and is in access order only by a constructor's argument, goes unnoticed while it has under two entries.
