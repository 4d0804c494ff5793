# A view of a bounded map could not be sent

**Found by.** A model, as tester of the last fixes to values.

**How it showed.** Sending a read-only view of a map that evicts, or a singleton map that held one, paused the agent. A subclass with another limit was stored in silence.

**Cause.** The fix for synchronized views looked behind every view, took a singleton's value for what it wraps, and no longer compared the maps' classes.

**Fix.** Read-only views and singletons are passed over, and the classes that evict must be the same.

**Test.** `ContainerTest.aMapThatEvictsMayBeShownOrHeldButNotLoseItsOwnRule`.

**Cost.** None measured.
