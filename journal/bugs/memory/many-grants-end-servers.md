# Grants for a large fleet ended servers

**Found by** a model tester of 0.7.0.

**How it showed.** Servers with heaps of 1 GiB ran out of heap after about 4,000 grants, with no alert.

**Cause.** Each of the 512 edits that a process keeps had its own copy of all grants and of the policy.

**Fix.** Kept edits have neither. An update has them once, and at level 9 the roster leaves them out for a server that has them. See [the design](../../products-of-limits.md).

**Test.** `MapHistoryTest`, `LongListsTest`, and the script.

**Cost.** One flag in `MapUpdate`. The roster still logs the whole list with each change of it.
