# A server that had missed 400 edits never got the map

**Found by** a model tester of 0.7.0.

**How it showed.** It went on admitting a revoked client, while `status` was healthy. Other servers logged a frame of 99 MB that was too big to send.

**Cause.** Each missed edit carried all grants.

**Fix.** Only the last edit of an update has the grants and the policy, which 0.7.0 reads rightly too. A server whose map stays behind for 15 s raises `map-behind`.

**Test.** `MapHistoryTest`, `LongListsTest`, and the script.

**Cost.** None.
