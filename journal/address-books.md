# Address books

**Problem.** On [the grid](grid-0.7.0.md), a tenth of all mail took a second leg, against 2% in a twentieth of it. Such a letter meets one more server's stalls.
It also costs packets of its own, since forwarded mail waits for no gap.

**Why.** The first guess was that hints of hopping agents are stale. But [a bulletin](bulletins.md) comes within about 0.1 s of a hop, and hops are 30 s apart. These shares of all mail are estimates from the workload and the code:

| Cause | Share |
|---|---|
| No bulletin tells of the 1,600,000 assets, which never hop. A depot meets 1,500 a second and remembers each for 90 s, so it knows 8% of them. In the twentieth it knew most | 5.5% |
| Hints lie in buckets of four. A table of 16 MiB that is half full has lost 4% of its entries | 2% |
| A leader that was elected without a handover has no hints for its first 30 s | 1% |
| The receiver is on its way | 0.5% |

| Option | Verdict |
|---|---|
| Longer-lived hints | Not built. Learning by use would take 18 minutes, and as long again after each election |
| Hints that travel with a hopping agent | Not built. Its own correspondents are seldom what is missing |
| Bulletins of all residents, in rotation | Not built. They cost the same whether anybody needs them or not, and 16 bytes an agent in buckets of four would need 128 MiB |
| **Each detour fetches 900 of the receiver's neighbours** | Below |

A page has 4 bytes for each agent. An address has no incarnation and never lapses: it counts as the first incarnation, so any hint outranks it. It is used only for a lone letter that would have gone to the home, and
only while its depot is in reach, so outages go as before. For the grid, a leader fetches 8 MB once and keeps 32 MiB. The asker keeps the position, so a depot keeps nothing for those that read it.

**Measured** in the simulator, with 140 depots and a fiftieth of the grid's agents, in the load's 41st to 44th seconds. Six messages in a hundred go to agents that never hop (`AddressBookTest`, with `-Dmesh.depots=140`).

| | `addressDepots=0` | Address books |
|---|---|---|
| Envelopes forwarded by homes and pointers, for each message | 0.114 | 0.008 |

That run's depots fit one page each, and its hints never overflow. The grid's need 16 pages, which should take about 15 s of load.

**Reading again.** At first any detour began a new reading of a depot once a minute had passed, and agents on their way always cause some. The grid so fetched 1,152,530 pages in 380 s, where 310,000 fill every book once.
Its changes of leader account for an unknown part of that. Now a depot is read again only after 32 detours for each of its pages, which the book did not foresee. That has not run on the grid.

**Left out.** Only [a handover](briefing.md) passes the book on, so a leader that was elected without one fetches it again. Fewer than 16 depots keep none, since each then meets an agent often enough.
