# A leader that nobody new can reach

**Problem.** Leadership rests on small frames over open links. A leader kept its place with no file descriptors left, and behind a line that dropped packets of over 1,400 bytes. New callers then timed out for good.
Two fault scripts showed it. The cure had to add no elections under overload, since uncoordinated hand-overs had sunk the run on 200 servers.

| Option | Verdict |
|---|---|
| Resign when an accept fails | It misses the line's fault. A crowd of callers would depose each leader in turn |
| A server dials itself | Its own line is not tried |
| Pad the heartbeats | It misses the descriptors, and costs bytes at every beat |
| Fellows dial each other afresh | Chosen. It tries just what a caller does. It costs one TLS handshake for each fellow every 4 s. In one process on a busy machine, both ends of a dial took about 7 ms of processor time, so each fellow costs a server about 0.2% of a core |

**The rule.** A server counts as unreachable once it has answered pings for 6 s and taken no new link. A slow handshake counts as a success, and a server that misses pings is not judged.
Nor does time count in which it reports stalls of 50 ms. Without that, `StarvedServerTest` took a starved server for an unreachable one.
Nor does time count in which it answers 20 handshakes a second. Handshakes have their own threads, so a server with a queue of them still answers pings at once.
With a queue of 8 s at the leader alone, `GroupHealthTest` saw it deposed, though it was taking in 100 callers a second.
A leader leaves only if most of its group say so, and only for a member that one of them has just dialled within a second. Under a general overload there is no such member.
For a minute afterwards the server is not handed the lead, so a crowd can move a group's lead only twice a minute among three members.

**Stalled commits move no leader.** The heir would meet the same followers and the same load. The leader raises `commits-stalled` after 5 s instead.
`/healthz` says so with a 200, because supervisors restart a server that fails it, and a restart leaves the group with one more unverified member. Only a stuck loop gives 503.

**With one of three members down,** one complaint cannot tell whose fault it is. [The callers then decide](bugs/log/unreachable-leader-stays-with-member-down.md).

## A stalled leader's hosts

Hosts hang up after 2.8 s of silence, and a leader that woke up declared them down for it. In the simulator, pauses of 3 to 20 s cost up to four false deaths.
A member whose ticks were over a second apart now gives 4 s to each host that it had been hearing.
A prototype gave that time to all hosts. A leader that stalled every few seconds would then never have given up a dead one.
