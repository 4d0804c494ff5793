# Five ways past the limits on memory

Each was a lead from reading the code, or was seen once. A model tried them, on two cores. Four showed.

## Long keys were not paced

It is [fixed](bugs/memory/long-keys-are-not-paced.md).

## A rewrite ends a host of 64 MiB

`faults/memory/rewrite-ends-tiny-host`. An agent of 14 MiB, in values of about 1 MiB, rewrote them all. Its host ran out of heap in 3 runs of 3. With values of 32 KiB, or one of 14 MiB, it was refused with a `no-room` alert.
Agents of 8 and 10 MiB did not end it.

Turns left only a sixteenth of the heap, here 4 MiB, for the host itself. It is fixed: [a host's pool](byte-pool.md) leaves out 8 MiB for that.

## Depots that grow at once

`MemoryLimitsTest.soDoDepotsThatGrowAtOnce`. An agent in each of six depots added 7 MiB at the same moment, and a simulated server came to hold 56 MiB of a budget of 32. A second apart they stayed within it.
Each leader takes the same spare room before it hears of the others. [Real servers have not shown it](bugs/memory/depots-fill-a-server-that-is-down.md). Depots now [take the last room in turn](pressure-at-the-source.md#what-went-wrong-on-the-way), and the test passes.

## An agent that only passes mail on

`MemoryLimitsTest.anAgentThatOnlyPassesMailOnStaysWithinTheBudgetAndTheQuota`. An agent passed each message to another name that does not exist, and its outbox came to count 270 MiB, where the limit was 256.

A turn that adds no more than it consumes never waits, and new mail refills the mailbox. Holding such turns, or that mail, could stop the rings that depend on them, so neither was tried.
That limit has since [given way to the disk's quota](pressure-at-the-source.md).

## A mesh at 192 MiB

It did not show. The three members of `faults/memory/mesh-of-four-jams members=3` were first given 140 MiB each of mail for names that do not exist, and in another run 180 MiB. Both times they finished all 1,024 tokens.
Only [a model](rings-model.md) showed it, and the cap that caused it is gone.
