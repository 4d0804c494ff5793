# Many leaders could send one server their largest entries at once

**Found by.** A model, from reading [the fix for large turns](large-turns-in-many-depots-end-servers.md). It was not seen on a running server.

**How it showed.** In a test of the log, a follower was sent a large entry though its server had no room left for one.

**Cause.** Each server limited what it sent to each other server. Nobody limited the sum at the receiver.

**Fix.** From level 7, a leader asks a follower for room before it sends over 4 MiB in one step. The follower leases that from its server's pool until the entry is synced.
There is room for two of the largest, so that one thin line holds up nobody else. The question is repeated, and a lease lapses 5 s after the last one.
Leaving the link unread would have needed no new frames, but it would hold up votes, and would not cover the time until the sync.

**Test.** `LargeEntriesTest.norWhileOtherServersEntriesAreArrivingThere`, and the two after it.

**Cost.** One more round trip for each entry over 4 MiB. Until an upgrade is finalised, nobody asks.
On very crowded cores, `faults/memory/largest-turns-kill-servers` twice ran only 76 and 77 of its 90 turns in time, and no process ended. A build from before this fix passed once.
Run side by side, with and without the question, both passed, in 137 and 146 s. So the cause of those two failures is not known.
