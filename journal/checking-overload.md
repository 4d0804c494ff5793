# Checking from outside, under overload

`hopmail verify` dealt its faults to a cluster that had capacity to spare. It judged no deadline, read, withdrawal or recall, and
it took most refusals of a numbered message for unknown, so it could not have seen a false `not-saved`.

## Making an overload

| Option | Why, or why not |
|---|---|
| A higher `--rate` | A witness keeps every turn, so its state and the evidence would grow by tens of thousands of steps a second. The check's own client would be what is overloaded |
| Floods between agents, which keep only totals | **Chosen.** A timer that is always due offers more than any machine commits, so there is no rate to tune. A count, a count of misplaced numbers and a sum of random numbers still show loss, repeats, order and fenced runs |

The floods take every core, and fewer turns then run on a host's network thread: 4,341 of 321,982 in a run with them, and 11,328 of
166,321 in one without. So `--overload` is a second way to run the check, and not the default.

The first baseline for goodput was one window on cold processes: 7,430 turns a second, against 59,724 later in the same run. Half of
that would have passed a collapse. The baseline is now measured until it stops rising.

## Deadlines without a shared clock

A late arrival proves nothing, since a host may be paused with the request half sent. An attempt started late only if something
that must precede its start was late. That needs no allowance for a slow machine.

## Runs

On 12 cores of a 32-core machine whose load average was 50 to 180, without `hopmail prepare`. Runs 1 and 11 had no flood. Rates swing with that load, so they show only that nothing collapsed.

| Seed | District size | Faults | Acknowledged | Flood mail | Flood's turns a second, before and after | Result |
|---|---|---|---|---|---|---|
| 1 | 1 | All, with the earlier check | 65,944 | | | A retired agent was seen again, 40 times |
| 2 | Default | Three | 31,602 | 2,419,700 | 7,430 and 59,724 | The same, 432 times |
| 3 | 1 | All | 126,594 | 4,086,700 | 19,636 and 10,321, in the eighth window | One creation's message was passed |
| 4 | Default | Six | 46,595 | 1,935,800 | 22,757 and 11,565, in the third window | The same |
| 11 | Default | All | 91,084 | | | Every promise held |
| 14 | 1 | Two kills, with `--seeds` | 31,483 | 1,272,100 | 11,748 and 41,385 | Every promise held |
| 12 | Default | Eight | 47,707 | 1,993,300 | 4,751 and 79,295 | Every promise held, with the narrower one below |

**A retired agent was seen again.** `locate` refused an agent that had ended, while `inspect` and `read` showed it until its lanes were
swept. Every view now refuses it.

**A creation's message was passed** by another agent's. Its creator had written to the name before, so the message could not travel
in the newborn's parcel, and nothing holds other senders back meanwhile. The promise was narrowed to say so, and the check with it.

**The check itself** failed a run of clock jumps. A host whose clock was ahead gave a command for the busy device a deadline an hour
away, so its agent never came to rest. The operator now withdraws such a command too.

## Upgrading a running 0.2.0

A cluster under `hopmail up` was stopped with 500 messages in a paused mailbox, 300 for a name that did not exist, 5,000 for one of three
agents that were between districts, a failing message, a timer, an open HTTP lane and six unfinished effects. Its agents' jar, its own
connector and a Java client were compiled against 0.2.0, and not again.

All mail was applied once and in order, the hops went on, and a repeat on the old lane was a duplicate. Effects on a connector marked
`shared`, and those of an agent that had never moved, were confirmed under their old ids. Each local effect of an agent that had been moved
ended as unknown, one after the other, even one that had never been tried. The client worked with the new jars, and the server refused
the old ones by their link version. Stored values all read, and a raw map of `Long`s could no longer be written.

## After the last fixes

Seed 21 found that a device's read passed commands that were held behind one whose outcome was unknown. `43002ba` fixed it.

On `9d99375` every promise held in four runs of four on one machine, on both layouts. Two had floods, whose turns a second before and after the
faults were 34,497 and 18,141, and 50,508 and 32,971. Every promise also held in one run on seven machines, with floods, power cuts, partitions and
a pause: 97,380 and 73,110.
