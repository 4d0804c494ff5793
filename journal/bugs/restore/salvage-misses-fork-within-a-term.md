# A salvage took the longer side of a fork within one term

**Found by** a model, by reading. It was shown in tests only, since it takes a snapshot of a running machine.

**How it showed.** Copies had [different entries from one leader](../log/resumed-leader-forks-its-log.md). A salvage from their folders kept the longest, and said nothing of the others' mail.
So did one from members that had restarted and not heard each other, and one whose backup was of the other side.

**Cause.** Such copies have the same history. The salvage relied on what members had noticed in elections, which they kept only in memory.

**Fix.** The salvage compares the copies itself (`restore/Rivals`), at the last entry that each two share of each term, and refuses if any differ. Members no longer keep rivals.
A running member is asked for its digest there, and a cut stores its own. Where a folder has no digest, as below level 7 or under a snapshot, it goes by the checksums of the entries that its files still have.

**Tests.** `ForkedTermTest`, `LostFutureTest`, and `ForkedFoldersTest` with real folders.

**Cost.** At level 7, one request, and a digest for each group in a manifest. A salvage holds 20 bytes more for each entry of a folder.
It also refuses a fork of which one side never committed, since a disk cannot tell.

**What is left.** A copy that keeps no entry from where the other ends cannot be compared with it, and refusing that would refuse every laggard. Nor can a log that ends before a cut does.
A backup does not ask for the digest before it adds a cut. [Later](snapshot-hides-a-fork.md) [fixes](backup-goes-on-across-a-fork.md) took up all three.
