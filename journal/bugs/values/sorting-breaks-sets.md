# Sorting refused, stalled or reordered sets

**Found by** a model, reading the code.

**How it showed.** Messages that 0.4.0 sent were refused: a `HashSet` whose members have no `equals`, and a mesh with `@JsonIdentityInfo`. A tree of sets took
twice as long with each level, 2 s at depth 20. A `CopyOnWriteArraySet` or a user's ordered set arrived in another order, with no error. `Open(1)` and `Close(1)` tied,
so a repeat could be called other content.

**Cause.** Each member was written alone for its sort key, without its declared type, and its inner sets were sorted and written again.

**Fix.** The set's own writer makes the keys, once for each level, with maps in order. Only the JDK's unordered sets are sorted. The read-back check
pairs members that have no `equals` in an unsorted copy.

**Again.** That still sorted any JDK class whose spliterator did not say `ORDERED`: a view of a user's own set, the keys of a user's own map, and an `EnumMap`'s.
A set is now sorted only if the set behind its views is one of the JDK's hash tables (`SetOrder`).

**Test.** `SortedSetsTest`.
