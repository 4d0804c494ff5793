# A server that is up but slow

## The problem

On 5,000 hosts, a hypervisor withheld half of two servers' cores, and p99.9 went from 212 ms to 17 s. No leader left them. Up to 0.4.0 a line was judged against its own
best, and every ping for 1.6 s had to be late. A starved server has quick pings too, a line that was always slow never counted, and a group went back to its first member whatever
its state. A separate rule in the log watched the disk. But load alone must depose nobody.

## The options

| Signal | Verdict |
|---|---|
| The leader's commit time, or round trips between members | Not built. Both rise with load, and no follower can say that it would do better |
| Round trips between supervisors, against each line's own best | The rule of 0.3.0 and 0.4.0, with the holes above |
| Round trips and stalls against the other members', and nothing else | A sketch. It mended the starved server, but deposed leaders whose own load had filled a line, and would take a depot from its hosts on an uneven WAN |
| **Line, stalls and disk against the other members', with the hosts' distance** | Chosen. One measure, `Slowness`, decides leaving, returning and who stands back in an election |

A leader leaves when its slowness has been over twice a follower's plus 5 ms for 2 s, and a first member returns at one and a half times plus 3 ms. A slow interval
outweighs four quick ones, so a server that is slow on and off counts as slow. The leader tries a handover first, and steps down at once if that fails or its line is full.

One exception remains, `Surge`. A leader's own load can fill its line while its followers' lines look idle, and that queue would follow it. So a queue is excused if it came
with more load, unless most other servers' logs are taking half as much again. [A fleet](fleet-runs.md#slow-servers-that-kept-the-lead) later changed that, and the rests.

## What each part is for

Each row is a failure in the simulator without that part, in `SlowServerTest`, `StarvedServerTest` or `SlowerPathTest`, unless it says otherwise.

| Part | Without it |
|---|---|
| Stalls as the upper quartile of 40 wake-ups | With a trimmed mean, the leader stayed in two of four patterns of being starved on and off |
| A lenient reading for the member on trial, and a strict one for the other | With one reading, three evenly starved servers held 5 elections in 120 s |
| A strict reading never keeps a first member away | It did at first, and a line that was two thirds used got 3 tries for 4 |
| A queue of up to 20 ms is ordinary load | A leader left a line that was two thirds used, at 13 ms against 2 |
| A line's usual delay follows a lasting spell | With its best ever, a line that grew longer before load began was excused for good. With the least of 3 s, the last row failed again |
| Disks count only beyond twice the group's median | With two slow disks of three, 4 elections in 40 s |
| Syncs are timed in punctual ticks | An overloaded leader took itself for a disk of 50 ms, and left |
| A leader's disk is forgiven 30 ms | On real processes that shared a disk, a home's leader left for 20 ms against 0 |
| Pings go at random moments | In step with a periodic load, they kept a well server from its lead for 39 s |
| Lost pings count | On real processes a leader stayed on a line with 5% loss for all 25 s, with a p99 of 1,078 ms |
| Longer rests after each relapse | Term 56 for 12, on a line that bears a follower but not a leader. Measured for 0.3.0 |

The distance to hosts and the sharing out of heirs have tests, but were not measured by removing them.

## On real processes

Single runs on six cores of a busy machine, in ms. The figures for 0.4.0 are from earlier runs, and were not taken alternately with these.

| Case | 0.4.0 | Now |
|---|---|---|
| `faults/operations/half-speed-server`: p99.9, steady | 79 | 85 |
| One server of five frozen 70% of the time | 393 | 71 |
| Frozen 92% | 10,732 | 78 |
| `thin-server.toml`: p99 behind the line | 28,500 | 56 |
| `thin-line.toml`: p99 of outside calls, with [weak votes moved](weak-votes.md) | | 192 |

All but the last had this change alone.

A later run of `half-speed-server` had a p99.9 of 75 steady, 74 at 70% and 56 at 92%. The run before it shared its cores with tests and gave no verdict:
its steady p99.9 was 143, and then the server that was being frozen did not start, and printed nothing. The cause is not known.
In 18 later starts that were frozen 92% of the time, every server started, and was silent for its first 24 to 32 s. So silence alone shows no hang, but the bench allows three minutes.

`faulty-servers.toml` at `f5382e7a`, in one run on six cores that were 90% busy. The five checks held. Its bounds are 250 ms for p99 and 2,000 for the worst wait.

| Fault | p99 | Worst wait | |
|---|---|---|---|
| Kill | 133 | 457 | |
| Pause | **323** | 1,078 | A silent leader costs about a second, which is over a hundredth of the 25 s that count |
| `one_way` | **379** | 1,077 | The same |
| The leader's disk | 76 | 147 | |
| A majority's disks | **11,100** | **13,156** | [Since mended](slower-paths.md#one-uneven-interval-spoiled-the-proof) |
| 5% loss | **580** | 1,234 | Leaders left after about 4 s. The sixth second's p99 was 689, and no later one's was over 33 |

## With cores to spare

One later run of `faulty-servers.toml`, on eight cores of a virtual machine whose others ran three more clusters:

| Fault | p99 | Worst wait |
|---|---|---|
| Kill | 65 | 403 |
| Pause | **351** | 1,081 |
| `one_way` | **333** | 1,029 |
| The leader's disk | 14 | 134 |
| A majority's disks | 2.83 times the median that followed | 1,353 |
| 5% loss | 19, from 5 s in | **2,013** |

### Two needless waits

A silent leader's heir waited 650 ms, 25 more for its rank, and up to 100 at random. Its followers all heard it last at about one time, so they now stand in their order, 50 ms apart, and the first at once.

The server that had been paused for 10 s then stood by the next silent leader for longer, as if its machine were starved. That fits the 790 ms after which the `one_way` leader was replaced. A member's own pause of over 5 s no longer raises its patience.

| Single runs: p99 and worst wait | Pause | `one_way` | 5% loss |
|---|---|---|---|
| The first change, on six cores | **267**, 942 | **326**, 1,014 | 112, 1,123 |
| The same, on 32 | 128, 789 | **286**, 953 | Not run |
| Both, on six cores | 235, 973 | **275**, 927 | 21, 1,510 |

Neither change concerns the lossy line, whose worst wait varies from run to run.

## Beside 0.4.0

`d7989d90` and `e376e392` ran alternately, three times each, on an otherwise idle virtual machine of 32 cores. The four cases ran side by side on eight cores each.
Each cell has every run in order, in ms, and a figure in bold missed its bound. The second pair's machine was short of its host's processors. `e376e392` is before the fixes to windows and weak votes that followed testing.

| Case | 0.4.0 | `e376e392` |
|---|---|---|
| `half-speed-server`, p99.9: steady | 21, 164, 31 | 84, 145, 91 |
| One server frozen 70% of the time | **95**, 137, **137** | 15, 57, 25 |
| Frozen 92% | **1,359**, **7,045**, **9,282** | 35, 44, 20 |
| `thin-line.toml`, p99.9 | 18,645, 15,041, 19,038 | 244, 337, 229 |
| Its second bound, a p99 | **17,760**, **14,508**, **18,252** | 180, 281, 162 |
| `dark-drain-thin-line.toml` on 4 servers, recovery | **19,399**, **17,302**, **17,875** | 4,497, 4,661, 4,391 |
| `thin-server.toml`, p99 of its second bound | **5,870**, 106, **29,262** | 116, 166, 141 |
| The same, of its first | 27.6, 78.3, 30 | 37.9, 84.4, 43.3 |

Two rows are worse. The steady p99.9 was higher in two pairs of three, and so was the first p99 of `thin-server.toml` in all three. Those runs overlapped the other cases' starts, and the cause was not traced.

At `8ece4f39`, `half-speed-server` **failed** its one run, on eight cores of a busy machine whose disk six other scripts shared. Its p99.9 was 50 ms steady, 108 at 70% and 47 at 92%, against a bound of 99.
No election came after the allowance. The run's logs were not kept, so it is not known whether the slow server or the shared machine caused that.

## Needless elections

In the simulator, with five servers, seven groups and one seed, over 120 s:

| Condition | Elections |
|---|---|
| Every server pauses for 20 to 150 ms, in every other second on average | 0 |
| Regions 10 and 35 ms further away | 0 |
| Every line begins to lose 5% | 0 |
| Every line begins to lose 1% | 2, all in the first 40 s |
| All are starved, and mend a second apart | 2, all in the first 40 s |

Later, at 1%, an election came after the first minute too. Of twenty lines, one soon goes a minute with no loss among one end's pings, and then seems sound. Both ends' losses are now remembered for that long.

A host's death could cost an election too. One report of a follower, from just before it, served for two reviews, so the leader seemed deaf. A report now counts once (`ReturnTest`).

## Limits

- A thin line is excused while only its own server has load, since nobody shows that they can carry more.
- A server whose cores are slower, but never withheld, is noticed [only in a large cluster](placement.md#slow-processors-and-fewer-copies).
- When every line begins to lose one packet in a hundred, one server may seem the worse at first. That cost an election in two of six simulated runs. Waiting for twice the evidence would take 6 s on a line that loses 5%.
- On a line that is only a fifth too thin, windows keep the queue near 20 ms, and leaving took from 3 to 40 s.
