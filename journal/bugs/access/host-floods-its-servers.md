# One host could fill its servers' memory with small frames, or by reading nothing

**Found by.** A model, from reading [the fix for large frames](../memory/host-frames-fill-a-servers-heap.md).

**How it showed.** A host that read nothing was given over 100 MiB of answers. In the simulator, a leader that could not commit took all of a host's 300,000 frames,
and queued 80 MB of its events for a paused depot.

**Cause.** Only calls stopped a link from being read, and each link had that limit to itself. Nothing counted the records and tasks that a host's frames left waiting for a commit.
Requests that were passed on to another group had no window. And 20,000 requests could wait for one piece of a bundle, to be answered at once.

**Fix.**
- A host's links to one server share 32 MiB of unread bytes. Past that they are not read, and are sent no piece of a bundle.
- A leader stops reading from a host of whose frames 32 MiB have yet to commit, at 256 bytes more for each. That replaces the two rules that cut off a host for ignoring its windows.
- A host that is not read counts as heard while it waits for a commit or takes what it is sent, so it keeps its session.
- A leader passes no caller's request or answer on to a group for which 16 MiB wait. The caller repeats it.

The first try made an honest host with 80 commands of 1 MiB, on a thin line, take twice as long: it was not read, so it got no lease. Now a command of over 1 KiB is released only while under 16 MiB wait for its host.

**Test.** `HostFloodTest`, and `NetworkTest.norIsAHostThatReadsNoAnswersToItsOtherFrames` with the one after it.

**Cost.** One host is sent at most about 64 MiB of commands a second, and commits at most 32 MiB for each round of its depot's log. Not measured on real processes.
