# One agent's kept replies ended servers at a snapshot

**Found by** a model, as tester of the core.

**How it showed.** On 768 MiB heaps, 31 clients each had 256 replies of 32 KB from one agent. At the next snapshot servers ran out of heap.

**Cause.** As for [waiting commands](waiting-commands-end-servers.md): the replies were one item of the snapshot.

**Fix.** They are written in parts. [Their new bound](kept-replies-stop-agent.md) helps too, but 0.3.0's data may hold any amount.

**Test.** `LargeSnapshotTest.soAreItsReplies`.

**Cost.** As for waiting commands.
