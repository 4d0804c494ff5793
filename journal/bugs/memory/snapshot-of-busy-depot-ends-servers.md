# A snapshot copied a whole busy depot

**Found by.** A model, as tester of mail.

**How it showed.** 140 agents of 2.1 MiB, each changing twice a second, ended two servers of 768 MiB.

**Cause.** Each agent is encoded just before it first changes, and those copies waited without bound for a writer that is paced to 24 MB/s.

**Fix.** Past twice `Headroom.transit`, the member hands copies to the disk at once and waits for that, and the snapshot is no longer paced. Pausing between entries was the first design, but one entry can touch every agent.

**Test.** `LargeSnapshotTest.whatChangesDuringASnapshotGoesToTheDiskOnceThereIsNoRoom`. It needs the new interface, so only the script was seen to fail without the fix.

**Cost.** Such a member stands still while the disk takes the copies, which may cost it the lead. Not measured.
