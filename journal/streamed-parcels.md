# Parcels that stream

## The problem

A parcel was in its source's heap twice, frozen and encoded, and in its target's three times: joined, decoded and resident. Caps on queues kept that possible. With backlog on disk an agent can have
more mail than a server has heap, and it could then neither hop nor be rescued.

## Options

| Option | Verdict |
|---|---|
| Leave the mail behind, and forward it | No. A sender's order would span two depots, and each later hop would add one |
| Keep the frozen agent as a resident of the arena | No. Compaction moves its blocks under a reader, and a leader relies on a departed agent's queues being empty |
| Number the pieces of one stream of bytes, as before | No. A new leader would encode gigabytes only to find its place |
| Name a place by an item and an offset in it | Chosen |

An item is a part of the state, as a snapshot cuts it, or one message or reply. Members can find any item without reading those before it. The size of a piece no longer has to be the same on all of them.
Every parcel goes this way, a creation too, so every seed of the simulator tests it. Old logs still replay their numbered pieces (`parcel/OldPieces`), and a parcel that was half-way at an upgrade begins again.

## Room

A parcel is admitted by its state and at most 8 MiB of its backlog, and the rest by its target's disk quota. If a member of the target cannot spill, the leader takes no more pieces once seven eighths of the budget are used.
An agent stands still while its parcel travels, so a rescue keeps one with a long backlog in its own district if a host there is up.

On real servers of 512 MiB, an outbox of 600 MiB moved in 40 s, while one server and then all three were killed. All 38,400 letters then came in order. That is one run of `faults/memory/long-backlog-hops`, on three cores of a busy machine.

## A second at each hop

In `workloads/large-hoppers.toml`, mail for an agent of 16 MiB waited about a second at each hop. Two fixed limits explain most of it. The parcel's 128 pieces went eight to a commit, which is 16 round trips through two
logs. The copy for the host then went at one piece in 3 ms, which is 384 ms.

Larger fixed limits would queue megabytes in front of other mail on a thin line. So both now have a window that doubles in each round trip, up to 32 pieces, while answers come within 10 ms of the quickest (`parcel/PieceWindow`).
It never falls below the old limit. In the simulator (`LargeHopTest`) such a hop takes 131 ms, and took 630.

These are three alternate runs each, on 32 cores, with that change alone:

```sh
./hopmail bench workloads/large-hoppers.toml --servers 4 --district-size 2
```

| Milliseconds | Fixed limits | Windows |
|---|---|---|
| A usual hop: parcel; copy for the host; decoding | 275; 389; 15 | 135; 70; 21 |
| The large agents' mail, p99 | 695, 672, 653 | 425, 182, 196 |
| Its longest wait | 785, 857, 778 | 740, 272, 338 |
| Other mail, p99 | 45, 45, 36 | 67, 37, 40 |
| Its longest wait | 123, 93, 70 | 138, 63, 72 |

In the first run with windows, two parcels took over 400 ms and other mail was slower too. The cause is not known. The parcel and the host's copy still go one after the other.

## On real lines

On 100 servers such a hop still took 1 to 3.6 s, and it set the longest wait of nearly every calm second. So 10 servers, with a tenth of `worst-week.toml`'s load and eight such agents, took turns at four windows for 12 s each.
The figures are the medians of each one's last 12 to 20 hops, in ms.

| Window, in pieces of 128 KiB | The parcel | The host's copy | A piece's round trip in the parcel | All mail's p99.9, the median second's |
|---|---|---|---|---|
| As it was | 500 | 415 | 20 to 50 | 120 |
| 16 | 390 | 255 | 25 to 60 | 130 |
| 32 | 375 | 325 | 40 to 110 | 104 |
| 64 | 345 | 265 | 60 to 300 | 125 |

- **The window hardly left its least,** since round trips vary by more than 10 ms with no queue at all. Now an answer is late only after three times the quickest, or 40 ms more if that is less, and the 10 ms.
  In the simulator, with half of all packets up to 25 ms late, three seeds took 663 to 879 ms, and had taken 1,372 to 1,416.
  On 100 servers the two rules took turns for 7 s each. The median parcel took 447 ms against 656, and the slowest tenth over 802 against 1,241, in 111 and 93 hops. The host's copy gained nothing: 432 against 397.
- **Past 16 pieces the line is the limit,** at about 50 MB a second through these machines' tunnels. So the two copies need 0.6 s there, and more on a slow machine. Only a copy that is made while the agent runs would end that.
- Shrinking only after a whole window of late answers gained little: 936 to 1,352 ms. Credit was not the limit, since a grant reached 4 MB or more within each hop.
