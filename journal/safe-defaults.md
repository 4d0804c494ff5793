# Caveats that were wrong answers

**Problem.** The manual listed seven cases in which default settings gave a result that no user would want. Six were reproduced by a
test before they were fixed: `CommandDefaultsTest`, `CreationTest`, `LaneSharingTest`, `ListingTest` and, for a missing field, a test that
asserted the zero. The options were compared by argument, and only the chosen ones were built.

## A command at the last stop

"Go to B", then "open the breaker", opened A's if the hop failed. The test showed a second way, with no fault at all: a hop that waits lets
later turns commit at A. Three messages that each operated a breaker and hopped on operated A's three times.

| Option | Fault |
|---|---|
| Refuse such a command from the request on | The three messages would get two refusals for nothing |
| Bind it to the host asked for | `turn.host()` would name one host while the command acts at another |
| Stop the agent at each request | Every agent's mail would wait for every slow hop |
| **Fence only a turn that records such a command, and run it after the hop. Refuse after a failure** | The agent stands still until its hop ends |

The depot decides, since the host runs ahead of word that a hop has failed. Outcomes, and the older work that a hop waits for, still act at
the present host, or an agent that never rests would never give a command.

**A wrong guess.** Every failed hop left the agent without a host. Seeds 44 and 71 showed one that had failed to get back to its chosen host, was
then taken there, and had its commands refused. Such a failure now changes nothing.

## A command without a deadline

A command behind an unknown outcome acted when an operator resolved that, however much later. So did one on a host that woke late, and one
that was waiting in a restored copy. For a device without ids the default is now a minute, over three times the longest recovery from a power cut
that 0.2.0 showed. A device that stores ids recognises a repeat, so its commands have no default.

A restore cannot be told from a power cut of every server. Calling each waiting command unknown after both would cost an operator's visit for
nothing after every power cut. The deadline covers any copy that is over a minute old. Mail that the copy had not handled is handled again, and
its commands are new ones, which no rule in the cluster could know.

## A missing field

A message is refused, and state is not: there a missing field means that older code wrote it, and refusing would pause every agent at a
deploy. A missing reference stays null, which no handler can take for a value. Jackson checks constructors' parameters only, so `RequiredFields`
does the same for fields and setters.

## A creation's message

It could not be both first and behind its creator's earlier mail. An agent that handles mail before its first message usually fails on it,
so first wins.

| Option | Fault |
|---|---|
| Send it in the parcel, and void its copy in the lane | A recall or a retirement would return a message that had been applied |
| Give it a lower number | An acknowledgment of the earlier mail, from an agent that has the name already, would settle it |
| **Carry the earlier mail in the parcel, behind it** | It must fit a frame, so a creation behind 1,000 messages or 4 MiB comes back |

## A closed lane

An operator's closing now keeps the lane's last number, since its client may have a send in doubt. A client's own closing still forgets it:
that client has said that it is done, and one-time senders would otherwise leave a number each for ever.

## A listing

Adding each depot's parcels is not enough: the target may be read before the landing, and the source after its acknowledgment. So a first
round of calls takes the parcels' names and a count of departures, and the second adds whoever left after that count. Names that no depot listed
are asked for one by one. Homes are in the first round, since a new agent is a parcel too. The price is one more round trip, and that a listing
needs every home as well as every depot.
