# Checking reused memory and the new defaults

Messages and state now pass through blocks and buffers that are used again. `hopmail verify` could have missed a wrong byte there: its
large messages were one letter repeated and never compared, and its stored values were small. Nor did it judge listings, lanes that an operator
had closed, or a command behind a hop. A model that had not written the system added those checks and made these runs.

## What the runs found

| On | Report | Cause | Fix |
|---|---|---|---|
| `28b69de` | 2 of 886 commands behind a hop reached the wrong host | A displaced agent's `hop(turn.host())` was taken for no hop, so later commands were still bound to its last stop | `d2db438` |
| `d06e631`, seven machines | One agent's whole history was missing | Its state was whole, but the last read failed. A depot took one read of over 1 MiB at a time, and the others backed off together for up to 2 s | `ea5a66b` |
| `d06e631` | Three commands were refused without a reason | The check took a call back for an effect for the end of a hop that had failed | The check |
| `78a1798` | An attempt started late | It had arrived 15 ms early. The check took another host's device for the same | The check |
| `78a1798`, seven machines | Three commands were refused without a reason | An operator's move had replaced the agent's hop, and failed | The check |

The third and the last came from narrowing which failed hop may excuse a refusal. It used to be any in the rest of the agent's history.

## The runs on `78a1798`

| Seed | District size | Acknowledged | Comparisons of bytes | Flood mail | Flood's turns a second, before and after |
|---|---|---|---|---|---|
| 11 | 1 | 46,492 | 24,046 | 4,853,800 | 79,456 and 42,652 |
| 12 | Default | 23,041 | 12,254 | | |
| 13 | Default | 59,245 | 31,531 | 9,575,900 | 90,459 and 89,846 |
| 14 | 1 | 44,151 | 23,530 | | |
| 15 | 1 | 32,187 | 16,827 | 2,616,900 | 51,498 and 57,005 |
| 16 | Default | 48,750 | 25,558 | 4,464,000 | 77,344 and 39,642 |
| 31, seven machines | Default | 134,306 | 65,513 | 4,452,500 | 48,335 and 30,709 |

Those on one machine had 8 cores of a busy 32, and no `hopmail prepare`. On seven machines the floods ran at 2,578 to 18,004 for eight
windows before the ninth passed, and the usual load came back to 464 turns a second of 736. By then witnesses of 1.3 to 2.4 MB were hopping,
and each two-core server sent 47 to 100 MB/s with no flood at all. That may explain it, but no run told it apart from hosts pacing their timers too low.

## Making a late read show

`experiments/spoiled-memory.patch` overwrites arena blocks, log arrays, envelopes, drafts and links' buffers as they are given back, and moves
small blocks at every tick. With it, on `d06e631`, seeds 1 to 600 and the 227 scenario tests passed, and every promise held in one run with floods.

## Upgrading a running 0.2.0

A cluster was stopped with 25,000 messages for a full mailbox, 300 for a name that did not exist, three hopping agents with thousands more, values of
up to 9 MB, a timer, an HTTP lane and ten unfinished effects. Its agents, connector and client were compiled only against 0.2.0.

On `78a1798` all mail was applied once, in order and unchanged. Effects ended as the changelog says, and a waiting message without a primitive field
paused its agent. An old effect for a device without ids has no default deadline. On `d06e631`, 0.2.0's quick start passed its test, and its feeder example passed 6 of 7,
and all 7 with `sharedByAllHosts()`.
