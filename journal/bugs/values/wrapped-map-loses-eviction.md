# A map behind a view lost its eviction

**Found by.** A model, as tester of the later fixes.

**How it showed.** `Collections.synchronizedMap` of a bounded map was stored, read as a plain map, and grew without bound. 0.3.0 did so too.

**Cause.** [The check for eviction](write-probes-users-map.md) looked only at the outer object.

**Fix.** It looks behind the JDK's views, as the check for an access order does.

**Test.** `ContainerTest.aWriteShowsAMapNoKeyButItsOwn`.

**Cost.** Such a write now throws.
