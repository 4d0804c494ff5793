# Why a slow machine fell behind

## The problem

On a busy machine, `steady.toml` committed 334,000 of its 400,000 messages a second, and p99 was 26 s. Even at 0.75 of the rate it fell behind.
The collector took 27% of the servers' time. A class histogram of the old generation's garbage showed why: it held 670,000 strands of mail, of
nine objects each, and only 37,000 agents. Collections came every 160 ms, and each promoted all mail in flight. So more waiting meant longer
pauses, and those meant more waiting. Two other things fed that loop:

- The 20 unreserved cores were full, while the leaders' 12 were 40% idle. The collector's workers waited for cores, and a pause took 15 to 21 ms instead of 10.
- For the first 8 s of load, the 24 hosts spent five cores on compiling.

## Options

Each row is one pair of shortened runs of half the workload, side by side on 16 cores each of a busy machine, so both met the same
neighbours. Such pairs still differed by up to twice in p99 for no reason. Times are in ms.

| Option | Rate | p99 without | With | Also |
|---|---|---|---|---|
| A young generation of 768 MB, for 128 | 0.9 | Fell behind | 2,750 | Pauses of 26 once a second, for 22 five times a second |
| Copying survivors twice, at 256 MB | 0.9 | 2,773 | 1,759 | 2% less CPU. Not taken, since it lost [when quiet](collector.md#young-pauses) |
| Cards of 128 bytes | 0.65 | 133 | 217 | |
| No reserved cores | 0.85 | 2,597 | 146 | At 0.65, 127 and 159 |
| Leaders on their cores at a high priority, and all else anywhere | 0.9 | 283 | 1,201 | Against no reserved cores |
| Leaders at a high priority, anywhere; two pairs | 1.05 | 296; 624 | 507; 875 | |
| The collector at a high priority | 0.65 | 173 | 154 | 194 and 105 with the compilers lowered too. It needs privileges, or all else lowered |
| Hosts paced at 1.75 ms, for 0.7 | 0.5 | 39 | 25 | Hosts took 2.6 cores, for 3.3 |
| Hosts with the quick compiler only | 0.65 | 5,857 | 968 | They took 4.2 cores, for 3.3 |
| Servers with less inlining | 1.05 | 529 | 335 | No CPU saved, and `kills.toml` recovered in 697 for 647 |
| Three times the mail in flight | 1.2 | 4,608 | 12,075 | |
| More prefetching at allocation | 1.2 | 454 | 2,039 | |

Hosts with less inlining were tried on the whole workload. Their compilers took two cores instead of five, and the hosts as much CPU as before afterwards.

## The choice

- Collections are about 400 ms apart, so the young generation follows the rate. G1 has no flag for that, but `GCPauseIntervalMillis` has the effect.
- A server gives up its reserved cores while its threads wait for 70% as long as they run, and takes them back at 30% (`server/Crowding`).
- Hosts share the leaders' [stretching pace](shared-links.md#the-choice). It now begins at 30% load and rises more gently, so that a drain changes it less.
- Large hosts inline less. The read-ahead also fetches an outbox's strand, which was not measured by itself.

`steady.toml` at 0.8 of its rate then ran alternately with `617a51f`, on a 32-core machine of its own. The first old run lost 1.6 cores to its neighbours.

| | Before | After (`2cda82b`) |
|---|---|---|
| p99 | 60,522 / 326 / 89 | 58 / 57 / 49 |
| p99.9 | 70,844 / 553 / 131 | 121 / 110 / 75 |
| Cores of servers and hosts, where it kept up | 24.8, 24.4 | 22.9, 23.0, 23.1 |

`crash.toml` did not change: bystanders' p99 was 9.1 before and 9.2 after.

On the busiest day, `95cbf3c` carried all of `steady.toml`, at a p99 of 0.8 s. Other misses remained. With district size 1 at half the rate, a drain raised
`locate`'s p99 2.7 and 2.3 times, and `servers.toml` ended at a p99 of 28 and 27. A draft drained `storm.toml` in 5.1 s, and took 0.104 cores a host on `sparse.toml`.
On a family 25 machine, `95cbf3c` missed once in three runs of `chase.toml` with district size 1: other agents' p99 was 25.9.

On a quiet machine, where [smaller and more frequent collections had won](leader-cores.md#the-choice), one run of `steady.toml` showed no price: p99
was 17.7, against 18.1 on `0dbe900`. A tight heap does suffer sooner. In a synthetic test, one of three times its live data had full collections, where the old flags had none.

## Near saturation on a quiet machine

`chains.toml` at 675,000 a second, on `74d6ec5` with [a few properties](../experiments/speed/near-saturation.patch), in three alternating runs each.

| Option | p99 | Hosts' cores |
|---|---|---|
| **As it is** | 1,068 / 31 / 52 | 2.8 / 2.6 / 2.7 |
| Reserved cores never given up (`x.c=1000`) | 488 / 28 / 36 | 3.3 / 2.6 / 3.0 |
| The same, and slow handlers kept on the host's thread (`x.s=3`, `x.q=100000`) | 30 / 57 / 30 | 2.6 / 2.6 / 2.6 |

So a cold start probably leaves both in their dearer state for half a minute. Neither option reaches the bound, and each gives up a protection, so neither
was taken. In single shortened runs at 756,000, windows of 1,500, 2,500 and 6,000 strands passed 719,000, 749,000 and 789,000 a second, at medians of 19, 24 and 28 ms.

With only 15 s of warm-up, single runs at 675,000 mostly still had the cold start's backlog. Their p99 was 702 and 512 as it is, 241 on `95cbf3c`,
43 with `--share-cores`, and 1,669 with leaders paced at 0.5 ms. With the cores never given up it was 24, and 406 with 5 ms of handlers in a burst as well. Those 5 ms,
with the cores taken back at 50%, gave 233.

Two mistakes in JVM flags turned up on the way:

- `InitialRAMPercentage` lifts the JVM's own cap on the heap, so servers on a 125 GiB machine had references of 8 bytes. With 4 again, two side-by-side pairs
  of `chains.toml` at 405,000 a second had a p99 of 15.5 and 14.1, against 17.5 and 18.3, and 1 to 3% less CPU. One pair in turn, at 703,000, went the other way: 117 against 29.
- The bench's own collector stopped its clients for 200 ms once or twice a run, which counted against Hopmail. With a young collection every 2 s, outside
  senders' p99.9 on `steady.toml` went from 162 to 25, in one run each.

## What is left

At 400,000 a second on the busy machine, each leader runs for 70% of the time and waits for a core for 22%, while a sixth of the cores are idle.
Nearly a quarter of the servers' time is the read-ahead, which is waiting for memory.

## Wrong guesses

- That the best young generation on a quiet machine would do on a busy one.
- That priorities would give leaders the idle sixth.
- That the window of 2,500 strands capped `chains.toml`, since its leaders were a fifth idle. One of 6,000 gave only 5% more.
