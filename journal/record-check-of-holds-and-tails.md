# The record check meets holds and tails

The [last runs](record-check-of-declarations.md) found replays that were answered `too-old`, and commands that ended early. Both were then fixed, and holds and mailboxes' tails were added.
A model that had written none of the product ran the [record check](../faults/record-check/README.md) again, first with three seeds that had failed.

## The runs

The machine was shared with other work. The deck has gained an episode, so the old seeds dealt other episodes than before.

| Commit | Layout | Seed | Seconds | Acknowledged | Verdict |
|---|---|---|---|---|---|
| `a90496f2` | `default` | 70103 | 75 | 50,073 | Passed |
| `de17de02` | `district1` | 70105 | 130 | 68,142 | Passed |
| `d84ab5c5` | `short` | 70106 | 30 | 33,194 | **Failed:** a restore locked a whole host |
| `15dba927` | `upgrade` | 70207 | 90 | 74,431 | Passed |
| `493b5aa5` | `district1` | 70208 | One deal | 50,505 | **Failed:** the check stalled after its restore |
| `493b5aa5`, with the check mended | `district1` | 70208 | One deal | 57,403 | Passed |

Seed 70208 dealt only `laden_hops`, `clock_jump`, `drain` and `calm`, since no other run had made a long tail. In its first run an agent changed depot 15 times with over 1,000 messages waiting.

Neither old failure came back, and no run lost, doubled or reordered a message, a record or a command. The judge still allows a command to end 2 ms early.

## A restore locked a whole host

A host restarted 13 s before the last backup began. Its calls to the roster got no answer for 10 s, though the roster had a leader throughout those seconds.
By the logs' times, it tried again only while the backup was being taken. So the cut most likely does not name its process, and the restore could not prove its devices untouched.

That is the safe side, and the manual allows it just after a host starts. The judge is stricter: it assumes that the roster has heard of a process by the next backup. That rule was left as it is.
Of the host's four seeds, one had been removed and one was frozen for the first 3 s. The caller asked one server at a time. It doubled its patience with each silent one, and from the second on it waited out a whole handshake.
`SupervisorCallerTest` shows that two silent servers then cost the whole 10 s. That fits the logs, though the run itself was not reproduced.
Now the caller keeps a waiting handshake and dials the next server beside it, and doubles its patience only after three. Giving up each handshake after 2 s would bring back the crowd that never gets in.

## The check left timers behind

Three agents set timers while most servers' clocks were two hours fast, and replaced them after the last backup. The check cancelled only the distant timers that were still set at the end.
The restore rightly brought the three back, so their agents never came to rest. After a restore, the check now cancels each timer that was ever distant.
The seed then ran once more and passed, but timing decides whether such a timer is in the cut.

## The default deadline did not always run out

Three agents shared the device that turns every attempt away. An unknown outcome now stops other agents' commands at its device, so in seed 70103 the first one ended the other eight commands.
From seed 70106 on, each agent has its own such device.
