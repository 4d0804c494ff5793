# One rule for leaders

## The problem

[The planner](placement.md) had six remedies that moved a lead, each with its own tests and waits. [The worst week](worst-week.md) showed what they did on 100 servers:

- Six of the first seven moves were for a server that "takes 1.4 to 1.7 times as long". Four of those had hardly any late mail.
- A starved leader stayed for about 7 s. Three went on a median of five reports, up to three on the wait for a round, and three on [the briefing](briefing.md).
- After a black start 14 servers led both a depot and a home, while 25 led nothing. No remedy moved a home for that.

## The rule

`LeadMove` gives each lead a harm, in units of an average depot on a fit server of its own. The lead goes where it gains most, if that is more than the move's price.

The powers come from [the grid's samples](stopovers.md#the-numbers). Late messages rose as the 2.5th power of a server's load, and the 7.5th of the time that its work takes with some withheld:

| Against one depot with 5% withheld | 15% | 25% | 35% | 45% | Two depots, 5% |
|---|---|---|---|---|---|
| Late messages on the grid | 2.0 | 6.4 | 17 | 37 | 5.6 |
| The rule's harm | 2.3 | 5.9 | 17 | 60 | 5.7 |

The other terms were chosen by hand, so that the stories hold. A slow line or a cold server costs 3, another region 2.5, and a handover 0.75. A copy costs 1, or nearly its leader's whole harm if that leader is starved.
So stopovers, their ends, the parting of two depots and the return of a lead are no longer remedies of their own.

Two things keep leads from swinging. A server's processor counts against the lead that it has only with proof: late mail, or a quarter of its time withheld for three seconds in five. Against a lead that it might get, its worst recent figure counts.
And a server that was left for being slow rests.

Each leader now reports how long its work waits. A report of 50 ms, or of withheld time, brings the next review forward.

| Question | Chosen | Passed over |
|---|---|---|
| What is late? | The longer of the leader's own wait and its hosts' held timers, from 50 ms | 100 ms: a saturated leader in the simulator waited 30 to 100. "Behind", which takes a second to begin and five to end. 75% busy, which a calm leader often is |
| When is a backlog falling? | It is over 250 ms, and under the median of three reports | Turns a second against the usual, which a new roster does not know. Not built |
| Who gets a dark member's place? | A newcomer, if the depot's mail is late and the member is not its usual leader | Any dark member. The depot would lose its region for good |

## Results

`SharedMachinesTest` is a model: 30 servers, of which a tenth at a time lose 25 to 50% of their time, for two minutes of load. A second depot slows a leader by half, and a home by 15%.
It ran on seeds 1 to 3. All three columns have the quick briefing.

| Each seed | The remedies | The rule | With the changes below |
|---|---|---|---|
| Seconds in which a starved server led a depot | 13, 66, 20 | 10, 31, 11 | 10, 26, 10 |
| The same for a depot and a home together | 244, 221, 122 | 88, 120, 1 | 94, 128, 3 |
| The same for two depots | 0, 0, 3 | 3, 18, 3 | 2, 18, 2 |
| Elections | 5, 10, 7 | 12, 17, 6 | 12, 16, 8 |
| p99, ms | 135, 778, 222 | 140, 358, 177 | 139, 222, 171 |
| p99.9 | 384, 1,869, 1,173 | 427, 1,741, 1,044 | 428, 1,208, 1,153 |
| The longest wait | 1,267, 2,979, 2,732 | 1,117, 3,151, 2,856 | 1,068, 1,994, 3,455 |

So leaders leave sooner, and p99 is better where spells were many. **The gain in p99.9 is lost in the noise, and waits of over a second remain.** In this model a starved leader needs 0.7 to 1.7 s from the order to the handover.
The model's black start took 6 s with either planner. It has no cold code and no replay, so it says nothing of the fleet's.

In `WithheldTimeTest` a leader whose mail turns late is replaced 1.5 s after the spell begins, on three seeds. Without late mail that takes 2.8 s, as it did at best before.
The parts of the rule were not measured one by one.

## What the fleet showed

The rule ran in the worst week together with the round's other changes, so no gain there is its alone. It made 160 moves of leads and members in 400 s, and its log showed these faults:

| What happened | Why | The rule now |
|---|---|---|
| One server's mail was late for a minute, and broke two bounds | Its probe was ordinary, and its turns took 1.7 times as long. Turns were not judged for 20 s after a takeover, or for 30 s after any district went dark | They are judged after 3 s, unless that district itself was dark |
| That leader then needed 12 s to copy its depot | Only withheld time raised a copy's price | Slow turns do too, so the depot stops over |
| A depot left one server and came back four times | Its spells recurred, and a home on the other server made each return pay | A server that is left for withheld time rests. Homes count half against a depot, since they can make way |
| Homes and depots fled servers that had inherited a dark depot, and again as the region returned | Its load counted, and then ceased to | A dark depot moves nobody. A first member that comes back has 13 s to take its lead |
| An order was reversed within a second | The new first member was judged by its worst figure before it led | An order stands for 3 s, unless that member starves |

The simulator showed one more. The roster left a starved server, and its new leader judged nobody for 9 s. The roster now stays, and a new one judges withheld time from its third report.

The next run had those changes, on other machines. No slow server stayed for a minute, and bystanders' p99.9 was 1.6 s with a region cut off, against 2.2 and 3.5 in the two runs before.
The longest calm waits were still 1.1 to 3.8 s. **After the black start the last server caught up in 48 s, as before the rule, against 31 in the run between.** That counts each server's last second with 500 late messages, in a window of 50 s.
The two servers with most late mail there had each been given a second depot by the planner. One move went by a probe of 9.6 times the median, from the first seconds of a process.
Now a probe needs nine readings, and no depot stops over while most servers are cold. That has not run on a fleet.

## On the whole grid

There a leader's machine has 2.4 of its 4 cores busy, and sharing it costs more than the rule's table says. A quarter of the calm minute's late messages were at servers with two depots, and one stopover made mail wait for 16 s.
These are the stopovers for withheld time that were ordered while the load ran, by whether the rate of late messages then rose. It is the old leader's in the two seconds before, against the shelter's while it led both.

| The order's reason | Rose | Fell |
|---|---|---|
| Withheld time alone | 10 | 5 |
| And late mail | 3 | 6 |

So a depot now stops over only once its mail is late, and until then is copied to an idle server. On half of the grid the first kind did neither much good nor harm.

## Wrong guesses

- **One rule would be much shorter.** Its first version was 130 lines longer than the remedies. Placement now has 2,482 lines against 2,478, and 2,334 in 0.7.0, with the reports of late mail and falling backlogs that it lacked.
- **Cheap handovers make rests needless.** They went, but for slow lines, and the fleet brought them back. A return costs little, and the next spell's first seconds cost much.
- **Homes' heirs belong on idle servers.** With three idle servers of 18, those followed so many groups that they seemed slow. The first layout does that only if there is an idle server for each home.

## Limits

- A processor that is slow only at real work is found by giving it a depot, which costs about 4 s of late mail. The time of [its rehearsal](cold-successors.md) might show that beforehand.
- A chain of moves is found only if each step gains by itself.
- Small and large clusters still differ in their room, rests and returns, and in whether processors are compared.
- The planner cannot help `half-speed-server`: a small cluster's servers report nothing for their first 45 s, and the script ends about then. It passed its one run, at 1.3 and 1.5 times the steady p99.9.
