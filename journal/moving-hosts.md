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
