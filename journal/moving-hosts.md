# Moving hosts between districts

## The problem

Each host belonged to one depot for life. An added server took members but led no new district, so a cluster could not follow the advice
to add servers. A crowd that outgrew its district's leader stayed there, while other leaders were idle. [An experiment](load-spreading.md) had
found 38% more goodput from moving hosts in that case, but each agent heard an arrival, and commands were cut short as by a crash.

## The operation

| Question | Options | Choice |
|---|---|---|
| What does an agent see? | A new cause of arrival; a new incarnation with no arrival; nothing | Nothing. Both checkers, and so perhaps users, rely on one arrival for each incarnation. Hints need a higher number, so the agent is shown that of its last real hop |
| What of a command under way? | Wait for it; cut it short; carry it across | Carry it across. Waiting would stop a whole host for one slow device. The host remembers each attempt, and the new leader asks, as after an election |
| Is the host wound down first? | Yes, as for a handover; no | No. A handover does that to keep copies, and a move drops them anyway. A turn in flight runs again |
| When may the new depot serve the host? | As soon as its map says so; once the old one has let go | The second. During a backup the old depot may have a higher cut number. A host with a new disk would begin its record of commands at the lower one, and a restore would then lock too little |
| What if a leader's map is older than the move? | Accept it; commit the letting go | Commit it. Such a leader would declare the host down and rescue agents that were only waiting to follow it |

The simulator found one bug in the first 200 seeds. A host that had missed a move there and back called a depot that turned it away, but first answered its landmark.
The host took that for a sign of life, and never asked where it belonged.

## Balancing

Each leader reports the share of the time for which it worked, and the weight of each host's turns. The first says who may give and take. The second says which hosts,
because busy time is far from proportional to load. Both runs below had a 32-core AMD EPYC virtual machine with other tenants.

### Four servers become eight

`workloads/growth.toml`, at 40,000 messages a second. Two runs went side by side, on 16 cores each, while the hypervisor withheld about a quarter of the processor time.

| | First | Second |
|---|---|---|
| Turns led by each of the eight, in the last 8 s | 64,026 to 73,110 | Not measured: the first reading was stale |
| Worst p99 of every second second, from the event on | 771 ms | 947 ms |

A time limit of 100 s ended both before their reports, so **the longest wait and the five checks were not seen**. In the simulator, three servers become six with three hosts
each and a p99 under 500 ms (`BalancingTest`).

### A crowd of one and a half leaders

Without moves, one leader carried about 130,000 messages a second of the crowd's mail, and at 150,000 the crowd's p99 was 16 s. Three servers could not take that rate even before
the crowd gathered, since mail costs about three times as much when it crosses districts. So `workloads/outgrown-district.toml` has 195,000 a second and seven servers.

| p99, ms | First run: calm | From 15 s after | Second run: calm | From 15 s after |
|---|---|---|---|---|
| The crowd | 118 | 30 | 218 | **3,150** |
| Its neighbours | 86 | 27 | 173 | 169 |

Both ended with one crowded host on each of five leaders. The first had caught up 9 s after the crowd gathered, and **the second only after 25 s**. Its leaders were near their limit
before that, so the likely cause is the 15 s for which a depot that has been behind takes no hosts. That was not confirmed.

### What failed

- After an overload of the whole cluster, the first leader to recover was given a host of the last. That is why those 15 s are there.
- The roster did not answer the reports, so each leader gave its links up every 4 s and dialled again.

## A cold start is not a crowd

In `weak-region.toml`, leaders that had just started looked saturated while their code was compiled. Hosts went to the weak region's idle depot for ten minutes, and [stalled when its line turned thin](slower-paths.md#the-weak-region-had-other-causes).
So a server now reports itself as no more than 45% busy for its first 45 s, which is neither hot nor calm. Giving such hosts back as soon as their lender has room would cover other passing loads too. It was not built.
