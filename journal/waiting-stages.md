# Where a message waited

## The problem

`steady.toml` had a median of 14 ms on a machine whose syncs take 0.2 ms, and `sparse.toml` one of 8 ms with most cores
idle. No thread was busy for that long. Counting the stages showed why: every loop slept for up to a millisecond between
bursts, batches were 2 ms apart, and a message passes some 14 loops on its way through two commits.

All figures here are single shortened runs on a 32-core AMD EPYC virtual machine, and times are in ms.

## Options

| | `sparse` p50, p99 | A host's cores | `steady` p50, p99 |
|---|---|---|---|
| Every loop paced at 1 ms, batches at 2 ms, handlers on a worker (`0976da6`) | 7.7, 12.3 | 0.050 | 14.0, 36.4 |
| Only leaders paced, at 1 ms; followers sync before they apply; quick handlers on the host's thread | 4.2, 7.0 | 0.031 | 5.8, 25.1 |
| The same with leaders at 1.5 ms | | | 6.9, 25.4 |

The second row also has generated codecs and flatter queues, so the parts of its gain were not separated. `steady` had 12
depots in all three rows. The first row's runs had a profiler on two of their processes.

## The choice

A leader sets its group's rhythm, and whatever only answers it is not paced. Pacing a follower saved nothing, since it gets
one frame a batch either way.

A quick handler runs on the thread that read its message, which spares two of a turn's three wake-ups. A lookout checks every
20 ms, and if it finds the same handler still running, a new thread takes the loop over (`net/Helm`). Handlers then go to
workers for 4 s, and for twice as long each time, up to a minute. The price is one stall of 20 to 40 ms for that host's other
agents, and a private field of Netty's, whose event loop cannot otherwise change threads.

## What failed

- The first rule sent a host to its workers for 20 s after any handler took 20 ms. Collections and lost cores look just like
  that, so on a busy machine most hosts ended up there, woke 50,000 times a second more, and made the machine busier. Now one
  slow run counts for 10 ms at most, and only a real takeover brings a ban.
- Two runs had a p99 of 128 and 272 ms for no reason in Hopmail. Builds at `nice 19` were running beside them, and Linux's
  autogroups make that priority meaningless between sessions. `/proc/*/schedstat` showed threads waiting for a core as long as
  they ran.

## A snapshot's step

`chains.toml` at 594,000 messages a second had a p99 of 69 ms. A snapshot was pulled in chunks of 1.8 MB, which for small
agents is about 5,000 of them, all in cold memory, in one step of the leader's thread. With steps of 64 KiB, p99 was 17.6 ms.
The step had been sized in bytes, and its cost is in agents.

## A busy host's pace

At a pace of 0.25 ms, a busy host woke separately for its timers and for each of its leader's packets. At 0.7 ms, `steady.toml`'s
hosts took 5.1 and 5.5 cores against 5.9 and 6.4, in two alternating pairs of runs. The median did not move, and p99 varied
more between runs than between the sides (27 and 64 against 32 and 37).
