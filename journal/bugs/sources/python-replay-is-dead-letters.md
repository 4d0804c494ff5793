# A long replay of records with no time made dead letters

**Found by** a model, testing the fix of `restarted-counter-answered-duplicate`, which caused it.

**How it showed.** Of 3,000 records that Python replayed in one call, 1,976 were `too-old`. In Java, a pause of 20 ms between two pages did the same.

**Cause.** Such records are proved by the end of their run. The server sees one request of 1,000, and Java took any lull for the end.

**Fix.** An HTTP receipt says `provable`, and Python judges the run across its requests. Java [waits longer for a longer run](paged-replay-is-dead-letters.md).
A reader that waits for each page's receipts still gets `too-old`: [nothing tells it from a restarted counter](new-record-passes-for-duplicate.md).

**Test.** `test_a_replay_is_proved_across_requests…`, `SourceReceiptsTest.aLongReplayWithNoTimes…`, and seeds without times in `SourceSeedsTest`.

**Cost.** An unproved run's receipts come up to 5 s later.
