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
