# A server comes back under load

## The problem

`peak-kill.toml` kills a server under `steady.toml`'s load, and restarts it 5 s later. Nobody may wait for 2 s. One run on a busy
host had waited 6 s, and the changes for [failing over](failover.md) were suspected. Run alternately, the builds before and after
them were alike: 5.2 and 8.2 s before, 5.2 and 10.3 s after.

Each second's figures showed that the kill itself cost about 1 s. The backlog began with the restart. The returning server reads 4 GB
of log, restores 1.4 GB of snapshots and replays nine depots at once, and the others read their logs for it. On one machine all that
comes out of the cores and the disk that carry the mail. Meanwhile the dead server's three reserved cores stood idle, and its depots'
new leaders had none.

## Options

Single runs with seed 41, on a shared 32-core machine that got slower from row to row. Each row has those in bold above it.

| Change | Recovery from the kill, ms | Worst wait, ms |
|---|---|---|
| None (`5cb4060`) | 907 | 5,218 |
| **A depot's core goes with its leadership; large entries are not read ahead** | 615 | 3,738 |
| Windows six times wider, for turns and for unanswered mail | 22,315 | The backlog outlasted `settle` |
| **Snapshots read past the page cache; a follower rests 15 ms between replay steps** | 698 | 1,465 |

The last row also had two worse runs, both still behind from their cold start when the kill came. With the warm-up cut to 18 s the worst
wait was 18 s, and together with the wider windows it was 64 s.

Then the finished change ran alternately with `f0731a4`, three times each at half the rate, on a machine of an older generation
that barely carries that. All five checks held. Medians and ranges, in ms:

| | Before | After (`eff0a78`) |
|---|---|---|
| Worst wait | 6,504 (4,489-33,407) | 3,488 (3,199-3,690) |
| Recovery from the kill | 1,708 (1,540-3,019) | 1,209 (802-1,262) |

## The choice

A follower votes and acknowledges by its log alone, so its replay restores no redundancy, and can give way. It does so only while the
machine is over 70% busy: on a machine of its own, or after a blackout, waiting would help nobody. The sending of missed entries is
not paced, since that does restore redundancy. The price is that a returning server is ready to lead later. [A budget](recovery.md#a-budget-for-replay) has since replaced the test of the machine's load.

## What failed

- The first rule rested whenever the last step had gained on the leader. That allows two steps a rest at most, so a busy leader
  could outrun it for ever. A test found that. A rest now needs a new low in the lag.
- The first direct reads went into buffers on the heap. The JDK then leaks its own aligned buffers, about a byte for each byte of a
  large snapshot. That was measured before the change was merged.
- Wider windows, meant to ride out slow syncs. Syncs grew from 60 to 300 ms instead: the disk was short of bandwidth, not of requests.

## Four compilers

The same runs showed that `-XX:CICompilerCount=4`, adopted on two runs of `kills.toml`, slowed every start. The backlog of a cold
start was worked off in 10 and 16 s without it, and in 23 s twice with it. On a slower day that reached past the 30 s of warm-up, which
probably explains one bad run of `steady.toml`. It is gone. Failing over may have paid for that, or for the rests. In three alternating runs of
`kills.toml` at half the rate with district size 1, the worst recovery was 792 ms (763-2,456) before all these changes, and 950
(847-1,092) after.

## Also tried, for more room

Shortened runs of `steady.toml`, in the order given. None of these is in the product. `experiments/speed/` has the first, and the wider windows.

| Change | Servers' cores | p99, ms |
|---|---|---|
| None; followers apply every 8 ms instead of at once | 17.9; 18.0 | 42; 74 |
| Leaders paced at 1.8 ms; at 1 ms; and both again | 16.4; 16.8; 15.7; 17.1 | 30; 24; 27; 29 |

With district size 1, `storm.toml` took 19 server cores at a pace of 1, 2 or 3 ms, also when timers could not cut the pace short. Among 25
depots nearly every message is a packet of its own at any of those.

Narrower windows did not raise the rate under overload either: with 768 turns, and 1,200 or 2,500 unanswered messages, a machine that
could not carry `steady.toml` committed about 360,000 a second, as it did with 2,048 and 2,500.

## The stall through two kills

On an overloaded machine, `servers.toml` with district size 1 had about two depots stall for 22 s. `kills.toml` repeated that, at 26 s, with
each member logging its state twice a second. A server that had come back 6 s before was still unverified in some groups, so the next
kill left those without a quorum.

It was slow to fetch what it had missed. One thread both replays and reads the leader's link, and cold code took half a second over
each step of the replay, between two small reads of the socket. So the work that nobody waited for starved the work that restores
redundancy. Direct reads of snapshots had been the suspect, wrongly: hardly any snapshot was being sent.

A follower now stops replaying while it lacks committed entries and is gaining on them, and it applies each read in slices. In the next
run nearly all its groups were verified 3 s after its start, and the four recoveries went from 0.8, 26, 21 and 10 s to 1.4, 1.4, 1.1 and 2.7.
[Shared links](shared-links.md) took off more.
