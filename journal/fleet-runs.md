# Runs on many machines

## First question: do the new rules behave on uneven machines?

Leaders now leave slow servers, votes move off weak ones, and hot districts shed hosts. All three judge a server against its peers, and all have run only
on one machine, where peers are alike and the network has no queue. On real machines the bare round trip's p99 is over 20 ms and differs between servers. Do those rules
then flap, or move work for nothing? And does the [clocked loop](clocked-loop.md) pay there, or only cost its ticks?

One machine cannot say: 1,000 hosts alone take 110 GiB and 35 cores. The smallest cluster with the fleet's density in each of five regions is a fifth of it, so this is
`fleet-1000.toml` on 15 servers of 4 cores and 10 hosts' machines of 8. It also rehearses the backup and the added servers of `fleet-upkeep.toml`.
