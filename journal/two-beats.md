# Two beats for a busy leader

## The problem

On `chains.toml` a message costs about 34 µs while the cluster keeps up, and 20 while it works off a backlog. The difference is paid for each burst: wake-ups, packets, syncs and cold code.
Longer paces save it, but a message waits for about ten bursts, and the tail of its latency may not grow.

Each stage had its own free-running pace. So a host ran every 1.5 ms, at any phase of its leader's, although its turns can commit no sooner than the next cut.

## The choice

From 32 records a millisecond, a leader still reads each millisecond, but cuts at every second read (`group/BatchPace`).

```
 leader   read, cut    read, send mail    read, cut    read, send mail
 host                           run, answer                     run, answer
```

A host that is sent something in every burst is spared the packet of the one that cuts (`net/NodeLoop`). It runs as soon as its mail comes, and its timers wait for that.
The longer wait for a cut is paid for by the wait that the host no longer has. A host with little mail is written to at once, as before.

A spare follower's bundles are 8 ms, not 4. What counts as a pause in commits now follows the time between entries, or every gap between two cuts would be one.

## Options

One cluster changed its settings each second (`experiments/speed/pace-switches.patch`). It ran half of `chains.toml` on 8 cores of a busy machine, with logs in memory.
Each row is the median of 9 or 11 seconds, and CPU is against the first row of its run. The quartiles lie about 0.04 to either side, so neighbouring rows cannot be ranked.

| | CPU | p50, ms | p99, ms |
|---|---|---|---|
| As it was | 1 | 8.8 | 15.0 |
| Cuts 2 ms apart, alone | 0.99 | 9.4 | 14.8 |
| Followers apply 96 KiB at a time, alone | 0.98 | 9.2 | 14.2 |
| The next entry is sent before the last is applied, alone | 1.02 | 8.7 | 15.1 |
| Those three, and bundles of 10 ms | 0.91 | 9.6 | 15.6 |
| And hosts that follow their leader | 0.88 | 8.8 | 15.0 |
| Leaders and shared threads tied to a core each, alone | 0.94 | 8.2 | 15.8 |
| As it was, in a second run | 1 | 9.1 | 16.9 |
| **Two beats, bundles and following hosts**, with followers that apply late | 0.91 | 8.1 | 14.2 |
| That, but mail leaves in the burst that cuts | 0.92 | 8.8 | 14.8 |
| That, sending before applying | 0.93 | 8.0 | 13.4 |
| And with the old bundles | 0.96 | 8.2 | 13.9 |
| One beat of 2 ms | 0.96 | 10.2 | 17.3 |
| Two beats of 1.5 ms | 0.88 | 10.5 | 17.9 |

Clusters then ran side by side, each on its own cores of a 32-core virtual machine. Each figure is a run.

| | µs a message | p50, ms | p99, ms |
|---|---|---|---|
| Half of `chains.toml`, logs in memory: as it was | 36.5; 37.1 | 10.8; 13.4 | 21.4; 26.4 |
| **The choice** | 34.4; 35.5 | 10.8; 13.5 | 21.1; 26.3 |
| With followers that apply late | 34.2; 35.1 | 11.5; 14.8 | 22.1; 28.3 |
| All of it, logs in memory: as it was | 33.6 | 10.7 | 23.9 |
| **The choice** | 31.7 | 10.2 | 23.1 |
| All of it, on disk: as it was | 33.6 | 14.7 | 29.1 |
| The choice, with followers that apply late | 30.0 | 15.5 | 28.7 |

So it saves a twentieth with logs in memory and a tenth on a disk, at the same latency. Most of it is the hosts', which take an eighth less.

## What failed

- **Followers that apply late** hold up the thread that they share with the exchange, for a gain of a hundredth. Applying only at each 25 ms tick made p99 half as long again.
- **Tying threads to cores** gains 6%, but [was disastrous on cores that others use](wake-ups.md#what-went-and-what-stays), and no default may assume otherwise.
- **Longer beats** cost about a millisecond for each 2 to 4% of CPU. `--tuning batchMicros=1500` gives them to whoever wants that.
- The guess that halving a leader's bursts would take a third off it. It took a fifth at most.
