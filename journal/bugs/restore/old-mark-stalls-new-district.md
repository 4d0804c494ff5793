# A former cluster's founding mark stalled a new district

**Found by.** A model, as tester of [the founding marks](emptied-servers-serve-before-any-host.md).

**How it showed.** Emptied servers were begun afresh with `trust-disk`. A district that was added later never formed, and listings and backups failed.

**Cause.** The new cluster gave out a number that a depot of the old one had had, and its mark was still there.

**Fix.** When the roster confirms a server's map, as it does after each start, the server drops the marks of groups that the map lacks.

**Test.** The script, which failed without the fix, and `FoundingMarkFilesTest.onlyTheMarksOfGroupsThatTheRosterLacksAreDropped`.

**Cost.** None. A server that is down from before the fresh start until it is given such a number keeps its mark, and `status` then names `trust-disk`.

The same tester found that the manual's ways to start afresh do nothing for a cluster that has been restored. Its groups have no founders, so that no emptied server can found them.
That is meant, and the manual's advice was wrong. It now says to set up a new cluster.
