# Tags and broadcast

## The problem

With 10,000 agents on 0.4.0, "who is on feeder 12?" took 10,002 state reads and 16 s. Telling a region's 3,336 agents took three calls each and 19 s, and would miss any that hopped between listings.

## Where tags lie

| Option | Verdict |
|---|---|
| An index in each depot | A search would cost only its matches. But every write of state would have to ask whether it is a tag's, and plain mail must cost no more |
| One state key for all tags | A listing could show them. But the depot would parse what a host wrote |
| **One state key for each tag** | No format changes, and nothing on the path of mail. A search reads every agent |

A depot therefore answers after 4,096 reads at most, with the last name that it has covered, and the client asks again. Slices timed by the leader
would save round trips, but a repeated call would start a second scan, and a change of leader would lose the first.

## How a broadcast is made

| Option | Verdict |
|---|---|
| Each depot tells its residents | An agent that hops gets none or two |
| The client sends through lanes | Three calls for each receiver, and a caller that dies leaves it half done |
| 16 couriers, each named after the id and a hash of its receivers | A repeat is safe, but a caller that dies leaves it half done. A courier's first message holds 4 MiB, which 2,000,000 names of over 33 bytes exceed. No counts outlast the couriers |
| One agent that holds all names | Atomic, but its state holds 64 MiB, and one depot would send everything |
| **Couriers that wait, and a coordinator whose creation commits** | Atomic, of any size, and with exact counts. The client holds one round of names at a time. The price is that a dead caller leaves couriers behind |

A courier that was never started cannot just give up after a time, since its start may be on the way. It asks the coordinator instead. If there is none,
the question waits, and the usual `unknown-receiver` alert tells the operator that a broadcast was begun and never made.

## Times

`experiments/broadcast/run 2000 200000 2000000` ran three servers with heaps of 7 GiB, six hosts and the client on **three cores of a busy machine**. There were three depots, so each had up to 670,000 agents.
Ranges are over three to five searches, and each broadcast is a single run, until it was done. This was before couriers were paced, and before their letters had a cause.

| Agents | Find the 100 on a feeder | Find all | Broadcast to the 100 | Broadcast to all, and the call alone |
|---|---|---|---|---|
| 2,000 | 14 to 36 ms, and 366 ms cold | 21 to 35 ms | 0.9 s, cold | 0.8 s, 0.1 s |
| 200,000 | 110 to 261 ms | 274 to 401 ms | 0.5 s | 6.1 s, 1.1 s |
| 2,000,000 | 1.5 to 2.4 s | 2.1 to 2.5 s | 1.1 s | 51 s, 6.2 s |

During the searches among 2,000,000, another client's lookups took 40 ms at worst, against 18 ms at rest. During the broadcast to all they took up to 1.7 s, and no leader changed.

## Crowding out other mail

In that broadcast a million letters waited in outboxes, each as a queue of its own. Queues are served in turn, so any other mail to a home waited behind about 100,000.
A courier now gets a 64th of a sender's usual share, and sends at most 10,000 letters a second, so that its host does not run far ahead of that hold. The two were not measured apart.

| Receivers | | Queues that wait for one home | Until done | Worst time for a bystander's emit to be read |
|---|---|---|---|---|
| 500,000 | Before | 6,400 | 16.8 s | 7.5 s |
| 500,000 | After | 1,600 | 18.3 s | 11.7 s |
| 2,000,000 | Before | 96,000 to 141,000 | 51 s | Not measured |
| 2,000,000 | After, two runs | 6,600 to 14,500 | 105 s, 100 s | 28 s, 35 s |

So the backlog is a tenth, **but the guess that this would shorten others' waits was wrong**, at least with all cores full. The cause of those waits is not known. One guess is that the channel's window shrinks to its least.
Broadcasts to 400,000 that followed a first one, and so could use hints and avoid the homes, held an emit for 1.1 s at worst.

The last two runs cannot be compared with the first: another test cluster shared their three cores, and a bystander was emitting. In them, searches took up to 5.5 s and lookups up to 7.5 s, and one depot changed its leader five times and twice.
Each message was still handled once, by the agents' own counts.

One run with 400,000 counted only once, 5 s after the broadcast was done, and was 82 short. Its cluster was not kept. Later runs counted until they were whole, and all were: one was 54 short at 5 s, and whole at 8 s. Two more, on two cores, were whole at their first count.
"Done" means saved, and not handled: it needs every courier to have ended, and one ends only once each of its letters is saved or has come back. Reading that code showed no way to lose one, and
300 further seeds of `BroadcastSimulation`, with 12,413 letters, lost none. `BroadcastTest` has receivers that are late when a broadcast is done, and get their letters after a power cut. So lateness explains that run, though nothing can now prove it.
Four broadcasts and 19 searches among 250,000, while a host changed district with its agents, missed none.

## The mutants

Of ten rules that were removed in turn, the simulation's 24 seeds missed two: naming a hopper twice, and calling a broadcast done once it is sent. Each now has a story in `BroadcastTest`.
