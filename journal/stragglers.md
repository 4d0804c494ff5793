# Stragglers after a change of leader

## The problem

With `--district-size 1`, `servers.toml` missed its 1 s bound on recovery from a killed leader in three runs of three, on commit
`0dbe900`: 1,582, 1,340 and 1,290 ms. Yet 99% of the mail in those seconds took about 0.5 s or less. The slowest took 1,533,
1,533, 1,582 and 1,558 ms in four different kills, which looks like a timer and not like load.

A kill moves ten or more leaders, and each group hears of each successor in its own time. Until then it sends to the dead server.
A sender repeats its mail when it hears of a new leader, and again 200 ms later. If a home or a pointer on the way had still not
heard, both were lost, and the next repeat came a second later. An outside client hears of nothing, and waits out its patience.

## Options

| Option | Result |
|---|---|
| More early repeats | Not built. It adds load just when there is least room, and does nothing for clients |
| Followers keep links to other groups' leaders, to spare the handshakes | Not built. It multiplies links that already grow with the square of the groups |
| **Whoever sends to an unconfirmed leader keeps the frames for a second, and passes them on to the real one** | In three kills, recovery took 426, 742 and 755 ms, and no message took over 656 ms |

[The figures of 0.2.0](figures-0.2.0.md#fault-workloads-on-several-machines) have the full runs.

## What failed

The first version kept the frames themselves. The answer to a read shares the arrays of the agent's live state, which is safe
only because a link encodes at once. Sent later, it showed a mixture of turns. The simulator failed 10 of its first 806 seeds,
and `hopmail verify` saw one such read in 21 runs. The frames are now kept encoded.

## Wrong guesses

That this layout recovered late only because three servers were short of CPU.
