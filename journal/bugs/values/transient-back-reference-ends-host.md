# A transient link to a parent ended hosts

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** Each child had a transient link to its parent, with a getter. 15 MB of such state ran three hosts out of heap.

**Cause.** Each getter's trial wrote the parent again and again, until the limit on nesting.

**Fix.** [No trial is made](cached-getter-still-dropped.md), and such a getter is never written.

**Test.** That fix's, and the script.

**Cost.** That fix's.
