# Briefing a successor

## The problem

On the fleet a starved leader left 2.7 to 3.7 s after the planner's decision ([stopovers](stopovers.md)). Following the path from the order to the first turns showed these waits:

| Where | The wait |
|---|---|
| The leader sees a new first member | The next review, up to 200 ms. A member that had been fit for under 10 s waited for those, and a leader of under 2 s for that |
| The briefing | 64 KB of the table of hints in each tick, full or empty, so 2.6 s for 16 MiB |
| A leader that leaves the group | None, and that was the worst. The log gave the lead to the newcomer by itself, with no briefing and no rest for the hosts, and before they had dialled it |
| The new leader looks for the others | 150 ms after a wrong guess, since a follower said nothing |
| Its first letters | No address book, so detours until it had read every depot again |

## What it does now

The leader first sends its table of leaders, and the successor opens a link to each. Then come the address book, in 4 bytes an agent, and the hints. A question follows each step of up to 16 pieces.
The window starts at one piece, and doubles for as long as answers take under 20 ms more than the quickest did. It never shrinks, since a starved leader's own delays would look like a queue.

Hosts are stopped upon an answer that says that the successor has its links and hears as many hosts, and only if its last report shows no more than a quarter of its time withheld, or no more than the leader's.
After 600 ms the rest is left out. A handover that still waits is dropped if the roster chooses another member. Below level 9 there are no answers, and only the link's backlog paces the hints.

## The numbers

`SuccessionFiguresTest` has 30 servers, 180 hosts and 4,500 messages a second. Round trips are 2.5 ms, and one packet in a hundred is up to 30 ms late. The old leader is given 6 MB of hints, but a book of only 9,000 agents.
Each cell has one to three changes of leader, and counts the 4 s from the order. A briefing could then take 800 ms. Late means over 100 ms. With no change the longest gap was 23 ms, and the worst message took 39.

| Before → after | Order to lead, ms | Longest gap in commits, ms | Late messages | Lookups at homes |
|---|---|---|---|---|
| To the heir | 2,790 → 144 to 154 | 20 to 31 → 20 to 22 | 0 → 0 | 45 to 74 → 11 to 41 |
| To a newcomer, whose copy is tiny | 88 to 113 → 340 to 458 | 23 to 58 → 22 to 23 | 17 to 51 → 0 | 140 to 227 → 28 to 40 |
| Two depots at once, to their last members | 2,780 → 106 to 128 | 15 to 20 → 19 to 21 | 0 → 0 | 168 to 191 → 44 to 57 |
| From a leader with 80% withheld | 2,791 → 308 | 23 → 21 | 0 → 0 | 86 → 49 |
| From one with round trips of 30 ms | 2,856 → 506 | 56 → 42 | 31 → 10 | 64 → 39 |
| From one with 20 Mbit/s | 2,961 → 954 | 105 → 28 | 15 → 0 | 65 → 45 |
| After a kill | 18 to 25 → 19 to 33 | 25 to 31 → 30 to 51 | 0 → 0 | 156 to 263 → 167 to 212 |

Once sweeps went by the address book too, a planned handover cost at most 4 lookups, and a kill 67 to 106. The other columns were much the same.

Each part was then taken out again. Some runs took out two that show in different columns. `BriefingTest` fails without each of the first six.

| Without | What it costs |
|---|---|
| Obeying the map at once | 100 ms more to lead |
| Answers, with the backlog alone as the pace | On the thin line, a gap of 109 ms and 16 late messages. For a newcomer, 12 to 24 late, since nobody waits for its hosts. Far away it is quicker: 181 ms to lead |
| A briefing for newcomers | 21 to 30 late messages, of up to 320 ms |
| The address book | 20 pages fetched, and about twice the lookups |
| Followers that name their leader | Rarely anything. One kill in three then had 4 late messages, and a story with stale guesses has 3 |
| The table of leaders, and early links | Nothing in these runs, since a free server is some depot's heir and has its links already. A new server whose handshakes take 150 ms has 3 late messages |
| Hints, which are three fifths of a full briefing | Three to six times the lookups, while only lone letters went by the book. They stay, and were not weighed again after sweeps began to |

The simulator charges for bytes, and not for tables. On one core, a book of a million agents is 4 MB, and took 27 ms to send and 44 to merge, or 97 and 52 the first time. The hints took 15 and 30.
The longest step was the successor's growing of its hints, at 11 to 14 ms, apart from one of 28 ms in the sender's first use of the code.

## Wrong guesses, and what was left out

| Idea | Verdict |
|---|---|
| The roster's choice need never wait | A server that was starved for 2 s in 6 then got the lead back twice. So one that was lately slow or silent still waits |
| Tell hosts of a newcomer at once | No gain. A member turns hosts away until it has its copy, and they try again at their next beat. So a newcomer waits up to 400 ms, while mail flows |
| Have clients repeat their calls when a leader ends | Not built. A busy client's worst call took about 30 ms with or without a handover, since its next call finds the new leader. A lone call waits 125 ms |
| A leader that leaves for gross stalls should wait for no answers | It left about 25 ms sooner, of 1,800, over ten seeds. Left out |
| Standby links for every follower | Not built. A follower's word now mends a wrong guess in one round trip |
| A book and hints for the heir, ahead of a failure | Not built. It would need all bulletins twice, and up to 48 MiB for each depot that a server is heir to |

## On real machines

Among six depots on one machine, the briefing alone did not lower a handover's tail: it added 306 to 367 ms, against 275 to 356, in three runs each. Cold code sets that.

In one run of `worst-week.toml` on 100 servers, most moves to a member took 0.3 to 1.1 s from the planner's decision to the new leader, against 2.7 to 3.7 before. Those from leaders with a quarter of their time withheld mostly took 0.7 to 1.0 s,
which suggests that they used the whole 800 ms. So the limit is now 600, and the server's log says how far each briefing came. That has not been measured. A move to a newcomer took 1 to 12 s with its copy.

The run also showed a needless move. The roster puts a relieved leader last, and a leader in that place would give way to the second member if the first was not ready, even to one with a depot of its own. Now that one must have none.

## What is left of the gap

With 143 hosts and 7,000 messages a second, in the simulator, hosts stand still for 36 to 40 ms. The wind-down takes 11 to 14, the vote and the first commit 9, and the offers with their commit 13 to 17.
Each is round trips and syncs, and no timer. Answering offers without a commit had gained nothing on real processes.

## The black start

No timer was found there. In the simulator, where handshakes and replays cost little, a depot leads 80 ms after the power returns, as it did before.
In a run of `worst-week.toml` on 100 servers, these many seconds passed from a server's first line until it led:

| | First | Half | 90% | Last |
|---|---|---|---|---|
| Homes | 1.4 | 2.4 | 3.1 | 3.3 |
| Depots | 2.4 | 4.7 | 6.8 | 10.7 |

68 of 70 depots had only one leader in that time. Homes have little to replay, so their row is probably the start and the handshakes, and the depots' further seconds the replay in cold code. That was not profiled.
A lead that an election has put on a crowded or cold server of a large cluster now goes back after 1 s, where it waited 10 to 30.
Otherwise the wait of 30 s, which was for a depot whose timers are held, now also applies while other groups' mail waits. `FanInTest` had met a hand-back in the middle of such a backlog.
