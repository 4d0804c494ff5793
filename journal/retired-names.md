# Retired names on disk

## The problem

A name is used once, so a home remembers it for ever. At 240 bytes of heap each, 398,000 retired names made a server of 512 MiB short of memory in 0.4.0.
Refused creations were kept in the same way.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Hashes alone in the heap | A collision would refuse an unused name, and a retired agent's last lanes must be kept too |
| Sorted runs with a Bloom filter each | Needs merging, and a filter cannot grow |
| Buckets by ranges of a hash, split at 8 KiB, with two bytes of fingerprint a name | Under 1% of new names cost a read. A bucket is written again after each 512 bytes, and a snapshot pins its run |

A name is free only if the heap's fingerprints or a run with a good checksum say so. A bucket that the disk refuses stays in the heap, and is counted.

## What it gave

Six agents created agents that retired at once, with three servers of 512 MiB and three hosts on three busy cores. They passed 4,000,000 names in 595 s:
5,800 a second in the first million, and 7,200 in the fourth.

Memory was still short at the end, because 73,000 ended agents were waiting in depots for their lanes to be swept, and sweeps slow to an eighth under overload.
An ended agent is now visited each second for six seconds, at full pace. A run of 83 s then made 841,000 names, with 47,000 agents in depots and no shortage.
Other changes came between the two runs.

At `89ad28da`, on four cores, one run made 4,819,000 names in 325 s, at 13,000 to 18,600 a second in each 25 s. All 34,000 questions to bystanders were answered.
Memory was short again at its end, with 77,000 agents in depots, of which 538 lived. Two of the six creators were then held, and a creation from outside was told to try later.

A restore still holds every name in the heap of the command that runs it.
