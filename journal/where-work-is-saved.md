# Where a host's work is saved

## The problem

A turn must survive its host, and a substation host sees only about 80 messages a second. Nothing batches at that rate,
so each turn pays for its own packets and syncs. We knew from a probe, written before any of Hopmail, that did only
each design's I/O: 100 host processes on 20 one-core machines, round trips of 1 to 1.5 ms, one 15 s run each.

## Options

| Where | Host machines' CPU | p50 | p99 |
|---|---|---|---|
| The host's disk and two neighbours'; mail host to host | 74%, saturated | 62 ms | 290 ms |
| The same, tuned | 72% | 24 ms | 75 ms |
| Three servers; mail host to host | 58% | 9 ms | 52 ms |
| Three servers; one uplink carries everything | 34% | 13 ms | 23 ms |

## The choice

The last. A depot batches for its whole district, a host needs three links and no disk, and any number of hosts may lose
their disks at once. [district-size.md](district-size.md) measures the same question on the real system.

Three simplifications followed while writing it:

- **No replicated host state.** The design has the depot commit that a host failed. The departures of its agents already
  fence it, so "down" lives only in the leader's memory. A parcel is always seated on the host that it names, and moved
  on if that host is gone.
- **An attachment's number is the turn's whole address.** Numbers are never reused in a depot, and only the leader that
  proposed one ever loads it. A turn therefore carries neither name nor incarnation, and the depot stores no process id.
- **Hosts resend nothing.** After a change of leader a host offers each copy's last turn number, and the leader keeps
  the copies that match. That needs no commit notices and no resend buffer. The cost is a reload of every agent that ran
  a turn which the old leader lost.
