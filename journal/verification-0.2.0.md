# The outside check of 0.2.0

These runs are of [`hopmail verify`](../docs/internals/verification.md) as it was then, without overload.

## Results

Every promise held in all 11 runs, at the default rate, on AMD EPYC virtual machines.

### On one machine

Each run was `hopmail verify --seed N --district-size D` on commit `74d6ec5`, after `hopmail prepare`, with every fault.
Two runs at a time shared a busy machine.

| Seed | Layout | Acknowledged | Refused or unknown | Between agents | Hops | Effects |
|---|---|---|---|---|---|---|
| 391847 | Default | 56,424 | 10,804 | 48,860 | 7,636 | 9,037 |
| 391847 | District size 1 | 60,772 | 11,474 | 53,228 | 8,221 | 9,861 |
| 605273 | Default | 55,674 | 10,436 | 48,844 | 8,106 | 8,882 |
| 605273 | District size 1 | 57,409 | 11,086 | 50,126 | 8,033 | 9,341 |

### On ten machines

Five machines ran servers, four ran two hosts each, and one ran the check. Each run lasted 250 s, on a new cluster made with
`hopmail init` and `hopmail start`. A power cut drops unsynced writes, and a silent one tells peers nothing. No process ended by
itself, and every group was whole afterwards.

These runs are of commit `2cda82b`, unprepared, on machines with 2 cores, and 4 for the check. Two clusters shared them at a
time, so they met the same faults.

| Seed | Layout | Faults | Acknowledged | Refused or unknown | Between agents | Hops | Effects |
|---|---|---|---|---|---|---|---|
| 51801 | Default | A | 50,771 | 21,732 | 44,290 | 5,075 | 8,446 |
| 51802 | District size 1 | A | 54,341 | 20,248 | 47,716 | 6,093 | 9,244 |
| 51803 | Default | B | 65,191 | 11,950 | 57,608 | 7,704 | 11,019 |
| 51804 | District size 1 | B | 71,296 | 10,353 | 62,612 | 8,539 | 11,903 |

| | Faults A | Faults B |
|---|---|---|
| Power cuts | One server, a host machine, two servers, all servers, and all servers and hosts | Silent ones: two servers in turn, and a server with a host machine |
| Partitions | One region, two regions from the other three, what one server sends, and what another receives | One server from two others, three from each other, and what two send to the other three. Hosts and clients reached them all |
| An empty disk | | One server lost power, and its data was deleted |
| Pauses | A server and a host machine, 8 s each | A server, for 20 s |
| A poor network | | For 100 s, servers' packets took 5 to 10 ms longer, and 1% each were lost, repeated and reordered. For 20 s, one server's took 200 ms longer and 10% were lost |
| Agents recovered from failed hosts, in each run | 174 and 177 | 93 and 102 |
| Sends that ended as unknown, in each run | 9,780 and 9,015 | 5,091 and 3,990 |

The verdict came 30 to 50 s after the load had ended. Agents get two minutes to come to rest. A witness's state grows with
every turn, so a much longer run on small machines may fail "Faults cost only time" through its backlog alone.

Groups of 5 and `--leader-cores` were last run on the older commit `9fe2317`, after `hopmail prepare`, on machines with 4 cores.

| Seed | Layout | Faults | Acknowledged | Refused or unknown | Between agents | Hops | Effects |
|---|---|---|---|---|---|---|---|
| 24703 | Groups of 5 | C | 67,118 | 15,906 | 58,371 | 9,257 | 11,187 |
| 24704 | Default, `--leader-cores 0` | D | 77,822 | 10,337 | 67,559 | 11,048 | 13,126 |
| 24706 | Groups of 5 | D | 76,908 | 9,480 | 66,976 | 11,119 | 12,866 |

Faults C were A's power cuts and partitions, six kills of servers, a silent power cut of a region and an empty disk. Faults D
were nine silent power cuts of servers, partitions between servers, a destroyed server machine, pauses, delay and loss.

## How much it notices

The check found a real torn read in 1 of 21 runs of a commit on which the simulator failed 10 of 806 seeds.

The check was also run on builds that each lack one rule, named as in `hopmail-sim/mutants.toml`. The first four rows
are from runs of about a minute, with a lighter load: no roaming, failing or slow handlers, large messages, batches,
racing callers or client that only asks.

| Rule removed | Seen as |
|---|---|
| `saved-before-commit`, `no-gap-check` | Agents' mail lost, and gaps in histories |
| `two-clients-one-name` | False receipts, and acknowledged mail lost |
| `coil-retried` | One wrong effect on the device without ids, among 618 |
| `old-attachment-commits`, `restart-trusted` | Servers that ended by themselves |
| `unconfirmed-read` | Stale answers: 95 in a run with every fault, 172 in 35 s of `DEPOSE,ISOLATE`, and 31 with `ISOLATE` alone |
| `unconfirmed-absence` | 14 stale answers under `DEPOSE`, such as "no such agent" for one that had been created |
| `preview-unchecked` | Under `KILL`, 13 acknowledged messages lost, 13 refused ones applied, and 11 replies from the wrong turn |
