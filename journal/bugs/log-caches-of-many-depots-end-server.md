# A server with a small heap can run out of it while another is frozen

Partly fixed.

**Found by** a model, as tester.

**How it showed.** A server with 340 MiB ran out of heap once, under mail in bursts of many MiB. It led every group, one peer was frozen and the other had just restarted.
It started again by itself. That run left no heap dump, so its own cause is not proved.

| Load, with one peer restarted and one frozen | Heap | Seen |
|---|---|---|
| The tester's, with 2 to 6 depots, three runs | 340 MiB | No server ended. Up to 312 MiB was live |
| The same, with 3 depots | 270 MiB | A leader ended. It held several copies of turns of 17 MiB, and 32 MiB of log caches |
| The script's, with 6 depots | 340 MiB | The server that was catching up ended. Log caches took 276 MiB, for 139 MiB of entries |
| The script's, with 12 depots | 512 MiB | No server ended, in one run |

**Cause.** Each group keeps up to 16 MiB of synced entries, 12 MiB of spare arrays, and all its unsynced entries. None of that is in the budget, and nothing bounds its sum over a server's groups.
Moreover a full entry has just over 1 MiB, and so takes a region of 2 MiB, which those limits left out.

**Fix.** The two limits count whole regions. The script then passed with `depots=6`.

**Not fixed.** With 12 depots and 340 MiB, the server that catches up still ends, with 238 MiB in log caches. A server's groups should share one limit, which would have to cover
unsynced entries and so change the followers' windows. That was not tried. The copies of a large turn are as they were.

A smaller try gave each group's synced entries and spare arrays a share of an eighth of the heap. The script passed four runs of four with it, but also three of three without it, so it shows a race and proved nothing.
With `depots=24` a server still ended. That change was dropped.

**Test.** `EntryArraysTest`. The script is expected to fail.

**Cost.** With full entries the cache holds half as many, so a follower that lags is served from disk sooner. Not measured.
