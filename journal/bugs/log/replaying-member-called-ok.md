# Status called a member ok that had replayed none of its backlog

**Found by** a model, in a run with 432 MiB of waiting mail.

**How it showed.** A restarted member was `ok`, and its server ready, as soon as it was verified. It could vote, so nothing could be lost. But a rolling restart
could go on until no member had its state, and the depot would then serve nothing until one had replayed.

**Cause.** A member was behind only by more than 5,000 entries, and fewer can hold gigabytes.

**Fix.** A member is also behind while it replays from its disk, and while it lacks entries that its leader had 5 to 10 s ago. `/readyz` waits for the replay too.

**Tests.** `CatchingUpTest`, `ClusterStatusTest`.

**Cost.** A rolling restart waits for each server's replay.
