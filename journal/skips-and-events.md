# Naming a failure, and remembering trouble

These choices were reasoned, not measured.

## Skips

`skip` dropped whatever was failing when it arrived, so a retry or a second tab destroyed the next message too.

| Name a failure by | Verdict |
|---|---|
| A token that the caller draws | Covers a retry, but not a second operator |
| The agent's count of turns | A skip takes no turn, so two bad messages in a row would share it |
| A hash of the message's sender and number | Chosen. A timer adds the count of turns, and an arrival the incarnation, since those come again |

What was skipped stays with its agent, not in its depot, so that it can be read and sent again after a hop. That makes
parcels larger, hence the limit of 32 and 8 MiB. The same list is what makes a repeat succeed without doing anything.

`retry` used to call a turn passed once any turn had committed, which a timer could do. The depot now keeps the failed
input until that very one has passed, and answers then.

## Events

| Keep them in | Verdict |
|---|---|
| A replicated log | Survives restarts, but costs writes during overload, and a stalled group could not say that it had lost its leader |
| Each member's memory, and its server's log | Chosen. A reader asks every member. A restart forgets that server's events, but others recorded its failure |

Bounds are for each kind, since a bad deploy pauses thousands of agents and would push out the one change of leader.
Alerts are found by a pass over the agents, so a leader makes one every 5 s, and compares each pass with the last. An alert
that nobody saw and that lasted less than that can still be missed.
