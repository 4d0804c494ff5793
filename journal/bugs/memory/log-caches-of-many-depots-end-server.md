# A server with a small heap can run out of it while another is frozen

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

**Second fix.** With 12 depots and 340 MiB, the server that caught up still ended, with 238 MiB in log caches. So a server's groups now divide one allowance, which covers synced entries, spare arrays and the followers' windows.
A leader knows each member's budget and its number of groups, so no new frame was needed. A step that is too large for a share asks for room in the server's pool.

An earlier try shared out only synced entries and spare arrays. With `depots=24` a server still ended.

**Test.** `LogMemoryTest` and `EntryArraysTest`. The script shows a race, and has also passed without the fix.

**Cost.** Each group of a tight server has a narrower window, and a follower that lags is served from disk sooner.
In `LogMemoryTest`, a server with a budget of 85 MiB catches up on 16 depots of 8 MiB each, with syncs of about 250 ms:

| Turns of | Peak without the shares | Peak with them | Time without | Time with |
|---|---|---|---|---|
| 200 KiB | 151 MiB | 18 MiB | 1.9 s | 5.4 s |
| 1,030 KiB | 216 MiB | 32 MiB | 1.4 s | 2.4 s |

**A wrong guess.** The test first peaked at 2 MiB, as if large entries went one at a time. In fact its disk was fast, because the simulator resets a disk's delay when its member starts.
