# An overload kept a new member out for as long as it lasted

**Found by** a model, in the simulator, while tracing [what an earlier fix had left](newcomer-never-comes-close.md).

**How it showed.** A depot wrote all that its disks could take. A new member with the same kind of disk stayed about 30 s behind, and `servers replace` had not finished after 200 s.
On real processes, with a spare's line a little thinner than the load, it had not after 100 s.

**Cause.** A newcomer had to come within 5 to 10 s of the log's end. One that is no quicker than the log keeps the distance that its first copy took.

**Fix.** The leader follows it in rounds, each of which ends when it holds what the log had as that round began. If a round is not a quarter shorter than the last, the newcomer may vote,
provided that it is verified, most of the new voters are close without it, and [the group gets no weaker](replacement-ends-before-it-is-safe.md). One that gains faster waits until it is close, as before. One whose disk hangs ends no round.

**Tests.** `LateNewcomerTest`, and `faults/log/load-keeps-new-member-out`, whose replacement took 57 s.

**Cost.** Until that member catches up, the group is like one with a member that has just restarted. If another fails, commits wait for it to fetch the rest.

**What is left.** It takes at least two rounds, and a new leader starts them again. A member that is several times slower than the log has rounds that grow by that factor.
One whose snapshot is replaced before it has arrived ends none.

| Other ways | Verdict |
|---|---|
| Let it in if it has advanced over 30 s and come no closer | Tried, and `OutrunNewcomerTest` still failed. That newcomer's disk is five times too slow. Its first sync ends after about 35 s and its second after 210, and after 400 it is still not verified |
| Hold mail back until it is close | Not tried. To pass that test, a district would have to stop almost wholly, from the start, for a disk that for 35 s looks just like one that hangs |

So `OutrunNewcomerTest`, which allows 60 s, remains an expected failure.
