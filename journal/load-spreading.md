# Spreading load over servers

## The problem

Agents go where a fault is, and districts were blocks of neighbouring hosts. In a run of 4,600 hosts, crews converged beside a dark
region, and two depots swelled from about 2,500 agents to 32,000 and 22,500 while their neighbours emptied.

## Options

All ran once in the finite simulator, with seed 1: 54 hosts, nine servers in three regions, and 2,000 messages a second among 1,080
agents. From second 2, 600 crews talk on six neighbouring hosts. A leader carries far less there than on a real core, so only the ratios count.
Release 0.4.0 has the moves and the experiment, in `experiments/moving-hosts.patch`.

The moves were the best possible, ordered one second after the load began. A real balancer would be later, and sometimes wrong.

Each cell is the crews' p99 in ms, for their first four seconds and then from second 9 to 14. Regions are 1 ms apart.

| Crews' messages a second | 1,500 | 4,500 | 9,000 | Goodput at 9,000 |
|---|---|---|---|---|
| Blocks, a depot for each server | 14, 14 | 2,088, 4,886 | 8,736, 17,395 | 5,628 |
| One large depot for each region | 26, 25 | 5,165, 7,577 | 11,073, 19,650 | 4,811 |
| **Striped, a depot for each server** | 13, 12 | 42, 155 | 3,861, 7,653 | 7,849 |
| Blocks, hosts moved within the region | 140, 12 | 1,170, 116 | 7,196, 10,139 | 7,878 |
| Blocks, hosts moved to any region | 128, 15 | 896, 18 | 3,329, 1,413 | 11,425 |
| Striped, hosts moved to other regions | 57, 14 | 99, 18 | 1,095, 250 | 10,853 |
| Striped, regions 10 ms apart | 84, 65 | 98, 103 | 4,037, 8,963 | 7,799 |
| The same, hosts moved to other regions | 257, 120 | 335, 121 | 1,340, 1,473 | 10,910 |

For leaders, each server had a line of 12 Mbit/s, and the leader of a crowded depot was killed. Its heir then led two depots, and
either kept both or handed its own to a server outside the crowded region.

| Crews' p99 from second 9, ms | 1,500 | 3,000 | 4,500 |
|---|---|---|---|
| Leaders stay | 17 | 28 | 815 |
| A leader moved | 17 | 26 | 661 |

## Choice

Hosts are striped, and each server leads one depot. Within a region, moving hosts only reaches what striping has from the start, and
pays a stall to get there. The bench's hops draw from a whole region, so striping adds no parcels to them. Agents that hop only to the next
substation would ship one each time.

Fewer, larger depots lost, since they leave servers without a leader. The simulator charges by the frame and not by the packet, so it
understates what they save. More depots than servers would soften a failover, which now doubles the heir's load, but were not measured.

**Moving hosts does add to striping once a crowd outgrows its whole region**, by 38% more goodput here. It [came into the product later](moving-hosts.md), because the patch was
only the mechanism. It had no balancer, nothing moved a host back, each agent heard an arrival although its host was the same, and a command under way was cut
short as by a crash. Below that load it made the first seconds worse, and on a WAN the later ones too. With random moves of hosts and leaders beside
every fault, it passed seeds 1 to 300.

Moving a leader gained little: where every server leads, it only chooses which one leads two.

## Which servers share a group

Choosing each group's least loaded servers gave groups with the same pair. With seven servers and six depots, losing one depot's majority took
a second depot's. `FollowerSearch` anneals the followers instead. No pair now shares two depots among 7, 15, 25 or 40 servers, nor two groups of any kind
among 25. It runs only for a new cluster. Later groups and replacements take the best server one at a time.

## What failed

The cluster file listed hosts by district, which had kept their order only while districts were blocks. It now lists them in order.
