# Seeing overload in the simulator

## The problem

Release 0.2.0 collapsed under overload and stayed down after the load had gone, yet it passed 20,000 seeds. A simulated node was
never short of time, so no queue ever formed. The bench hid it too: it gave totals for the measured period, and the collapse came later.

## The processor

A node pays for each frame that it sends or receives, and for each byte, which covers the log's records. It reads at most 10 ms of work
from each link in a burst, as an event loop does. The stories use 50 µs a frame and 200 ns a byte, so three depots sustain about
5,800 messages a second and a story costs seconds. Timeouts and windows keep their real values, so any burst of a fixed size takes
far longer than on a real core. That is harsh, and it is how the faults below showed.

## Before flow control, and after

One seed each. "Before" is `f751f6e`, with three homes where the later runs have one, except in the outage. "After" is `fc99eae`.

| Story | Before: repeats and refusals a message | Before: goodput | After: repeats and refusals |
|---|---|---|---|
| 2, 4 and 10 times the peak | 0.52, 0.50, 0.50 | Swings between 0 and 14,000 a second, with whole seconds at 0 | 0.000 |
| A hot receiver | 0.42 | | 0.000 |
| A depot out for 17 s | 1.24 | Not drained 15 s after its return | 0.022 |
| A depot six times slower for 15 s | 1.23 | **373 to 4,371 a second for the 20 s after it recovered**, with 1,740 offered, and not drained | 0.001 |
| A cold start | 0.63 | Still behind 18 s after warming | 0.000 |
| Rings | 0.04 | Passed | 0.000 |

The story of a narrow link came later, and has no "before".

## What the stories found in flow control's first version

| Seen | Cause | Change | Then |
|---|---|---|---|
| Beside a hot receiver, p99 360 ms against a usual 11 | One call for mail released 1,666 letters from each depot at once | At most 128 | Under 50 ms |
| p99 159 ms, 20 s after a burst | A depot of few agents swept its 10 s round in about 3 s | Visits are spread over the round | Under 50 ms |
| 2,215 KiB queued at a depot that had just returned | Every channel kept its largest window through the outage | It restarts from 256 KiB | 1,428 KiB |
| 462 of 600 agents in the slow depot after 15 s | The three below | | About 200 |

Agents in a depot six times slower, after 20 s:

| Change | Agents |
|---|---|
| None | 467 |
| Only: it stays "behind" through 5 s without a cut in its window | 493 |
| Only: a parcel takes its credit when proposed, not when committed | 498 |
| Both | 409, as all gathered hops arrived whenever the brake lifted |
| Both, and a small grant for as long as it is behind | 285, and under 240 for the first 18 s |

The first guess, that the signal alone was at fault, was wrong. The brake at first held new agents and rescued ones too: on a very busy
machine the bench could not create 200,000 agents. It now holds only hops that were asked for.

The slow depot could still tip over. Probes need no credit, and those for mail that had queued for a second came to outnumber its letters.
Five runs each, with the depot 4 to 8 times slower for 15 s:

| Change | Runs with an election | Messages applied |
|---|---|---|
| None | 2 | 13,921 to 22,342 |
| The timers' least window cut from 256 to 32 KiB | 1 | 14,778 to 24,656 |
| 4 checks a tick in place of 64, which would slow recovery from real losses | 0 | 17,602 to 24,534 |
| **Chosen:** a probe waits four times the channel's usual delay, from 1 to 8 s | 0 | 17,749 to 22,739 |

At `fc99eae` the first second of a tenfold burst applied few messages (185, then 3,126, then 11,558), as the timers' window began at its
largest. Overloaded chains keep about nine tenths of the 5,600 a second that they sustain.

## The model

`models/credits.cpp` found one deadlock in the design. Two agents that answer one for one keep a last free slot between them. That slot can
be a letter which is saved, but whose answer was lost. If its queue is then parked behind another sender's refusal, nothing asks after it, and
the full receiver never calls. So a queue that asks for room by itself also probes.
