# Sweeps by the address book

## The problem

A run of `worst-week.toml` made 43 million lookups at homes, of which mail explains 14 million at most. After its black start the last server caught up in 49 s, and the goal is 25.
The guess was that the other lookups were sweeps, and that sweeps slow the drain. Homes now count lookups by kind, and the bench's report shows them.

A [sweep](bounded-lanes.md) asks the sender of an idle lane for its mark. The depot that took the letter has a hint of that sender. But a hop brings the lane to a depot that has none, and no bulletin tells of a sender that stays put.
A leader that was elected without a handover has no hints either.

## The change

A sweep with no hint goes by the [address book](address-books.md). In `AddressBookTest`, with meters that write to agents which then hop, sweeps' lookups fell from 324 to none.

On 100 servers, that workload's lookups fell from 35.0 million (`d2eb09bd`) to 11.7 (`b8a685b9`). Of those, 6.7 million were for mail, 3.0 for sweeps, 1.7 for clients' calls and 0.3 for probes.
The later build also passes the book on at a handover, so not all of that gain is this change's.

## It does not speed a backlog up

Nine simulated depots had that workload's traffic at a fortieth of its size and speed, with address books that took 10 s to fill. The power was off for 12 s. These are seeds 2, 3 and 4.

| | 90% of late messages applied, s after the power returned | Lookups for mail | Lookups for sweeps |
|---|---|---|---|
| Before | 10.1, 9.8, 11.0 | 11,563, 11,477, 11,869 | 1,848, 1,714, 1,990 |
| **Sweeps by the book** | 10.3, 11.0, 10.8 | 11,620, 11,672, 11,488 | **1,022, 987, 1,059** |
| Also all mail by the book, and not only lone letters | 10.4, 10.8, 10.5 | 11,246, 11,802, 11,326 | 1,009, 936, 1,010 |
| No sweeps at all, in seeds 3 and 4 | 10.5, 11.0 | 11,449, 11,461 | 0 |

The last row bounds whatever could be done to sweeps, and is within the noise. They already slow to an eighth while a depot is behind. So these were left out:

| Option | Why |
|---|---|
| One frame of questions for each depot | Not built. Questions already share packets and are read in place, and [cost 1.9 µs a message](leader-bytes.md) even among strangers. A fleet's leader spends about 60 |
| No sweeps while a depot is behind | 10.7 s against 10.8, in seed 1. It would also need a guard for memory |
| All mail by the book | The third row. The lookups come in the first seconds, while the book is empty |
| A book that fills eight times as fast | 10.5 s against 10.8, in seed 1. With all mail by a book of one page, a third fewer lookups for mail gave 10.5 too |

The simulator charges for frames and bytes, and knows nothing of cold code or of packets' cost in a tunnel. In the fleet, goodput took 9 s from the first messages to reach 1.8 times the load, and the last tenth of the backlog took about 8 s more.
