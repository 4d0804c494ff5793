# A depot whose founder was lost held up every query

**Found by** a model, as tester of moving hosts.

**How it showed.** A server was added, and lost just as the roster founded a depot for it. Listings, `audit` and backups ask every depot, so they waited until that server ran again. So did its removal.

**Cause.** Empty disks found a log only if all its founders vote, and the roster [moves no group that has not formed](../operations/replaced-before-first-start.md).

**Fix.** Once one founder has been silent for 12 s, while the others have the newest map and report no log, the roster names another in its place (`roster/Refounding`). The new founding needs the vote of each
that remains. A depot's empty member hears only the servers that its map lists, so after that vote it never elects the old founder. It is done only for an added server's depot that has no hosts,
where a log that only the lost server has would hold nothing.

| Other option | Why not |
|---|---|
| Drop the depot, and found another | No edit of the map removes a group, so it needs a new format |
| Let queries skip a depot without hosts | Such a depot may still have agents that are following their host, and a client's map may be old |
| Let a majority of empty disks found it | With one old disk, two majorities could found two logs |
| Keep the old founder as a leaving member | It would still be heard, and with one emptied disk could found a second log |

**Test.** `LostFounderTest` and `HinderedMoveTest`. In the simulator the server was also lost at 100 moments 2 ms apart, and queries were answered after 98. It was brought back at 100 moments 6 ms apart, up to
its replacement, and the depot had a leader after each.

**What is left.** The other two moments were [another bug](founder-dies-as-its-depot-forms.md). A new district that has hosts waits for its founders. A lost heir is replaced in its turn, but no second seat is:
its two holders could have formed a log of their own.
