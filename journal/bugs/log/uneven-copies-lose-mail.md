# Copies between which only mail had passed were restored as even

**Found by** a model, as author of [the first check](../restore/restore-of-copies-made-in-turn.md).

**How it showed.** In the simulator. With the receiver's depot behind, a letter was lost. With the sender's behind, it was applied twice.

**Cause.** The step compared parcel numbers and maps, and mail changes neither.

**Fix.** Each frame between groups follows its sender's committed position, and the receiver adds what it has heard to the next entry that it cuts anyway. A hold records where its log ended. The step refuses if any group has heard of more, unless given `--accept-loss`. The design logged positions once a second, which would have left a window. The sender's position alone is not enough, since a first letter goes by way of a home that logs nothing: a group that passes mail on also passes on what it has heard. Copies by earlier releases have no positions.

**Test.** `UnevenCopiesTest`: copies of one moment pass whatever was under way, and copies that are milliseconds apart are refused or right.

**Cost.** Up to one small frame to each other group and one small record for each entry, and no commit or packet of their own. In one simulated rescue that was 7% more frames. Its p99 over eight starting times was 143 to 195 ms, against 151 to 191. Not measured on real processes. `EvacuationTest` first failed at 201 ms against its 200, and passed once answers to clients and to parcels went without a position. That did not lower its count of frames, so its limit lies within its noise.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `SalvageTest`.
