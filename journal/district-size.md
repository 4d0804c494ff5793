# District size

## The problem

A depot serves a district of hosts. With one host each, a depot has little to batch and every hop moves a mailbox. With
many, one leader thread carries them all, and its failure stalls them all.

## Options

`districts.toml`: 36 hosts in three regions, each with 40 agents and 80 messages a second, on a flat network with three
servers. [experiments/](../experiments/README.md) has the method. Times are in ms.

| Hosts in a district | 1 | 3 | 6 | 12 (a region) |
|---|---|---|---|---|
| p50 | 3.5 (3.3-3.8) | 3.7 (3.7-3.8) | 4.2 (4.0-4.2) | 4.4 (4.3-4.5) |
| p99 | 15.3 (14.5-19.2) | 7.4 (7.0-7.5) | 7.3 (7.2-7.8) | 7.9 (7.6-8.2) |
| p99.9 | 34 (30-43) | 10.8 (10.5-12.9) | 11.1 (11.0-11.5) | 11.9 (10.4-12.8) |
| Cores a host, with its share of servers | 0.199 (0.192-0.208) | 0.169 (0.164-0.171) | 0.146 (0.146-0.148) | 0.127 (0.126-0.127) |
| Cores of the servers | 5.1 | 4.0 | 3.2 | 2.5 |
| Hops that moved a mailbox | 100% | 83% | 60% | 13% |
| Home lookups in 15 s | 5,427 | 1,168 | 379 | 260 |

## Choice

A district for each region. It halves the servers' CPU against districts of one, and its tail is within about a
millisecond of the best. A region is split only at 250 hosts, or when its traffic is more than one leader can take.

On several machines this has given way to [a striped district for each server](load-spreading.md).

Districts of hundreds of hosts, and the reach of a leader's failure, were not measured here.

## Wrong guesses

Smaller districts do not shorten the tail. They have the best median, but districts of one double the p99 and triple the
p99.9.
