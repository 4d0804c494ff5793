# Telling the home

## The problem

[dual-home.md](dual-home.md) chose a selective rule by argument. It has a neighbour on each side:

- **Every hop** reports each arrival at once, without waiting for the answer.
- **Pointers** tells the home only of recoveries and expired pointers. Mail follows pointers up to the limit of 12 legs,
  and no agent waits for its home.

## Options

`homes.toml`: 12 depots, 8,000 ordinary agents that hop every 10 s, 50 hot ones, 5,000 messages a second, and a drain of a
quarter of the hosts. [experiments/](../experiments/README.md) has the method. Times are in ms, and counts are for 14 s.

| Flat; hot agents hop every 100 ms | Every hop | Selective | Pointers |
|---|---|---|---|
| Ordinary p99 | 24 (18-31) | 22 (21-23) | 16 (14-23) |
| Hot p99 | 30 (22-41) | 29 (27-32) | 20 (17-29) |
| Ordinary p99 from the drain on | 80 (75-109) | 74 (49-95) | 62 (37-68) |
| Drain | 344 (327-349) | 285 (229-338) | 261 (204-269) |
| Mean legs; share over three | 1.67; 5.7% | 1.70; 5.6% | 1.75; 8.8% |
| Home writes | 20,394 | 17,089 | 0 |
| Home lookups | 11,267 | 11,320 | 7,680 |

| 40 ms round trip; hot agents hop every 400 ms | Every hop | Selective | Pointers |
|---|---|---|---|
| Ordinary p99 | 144 (142-146) | 147 (146-148) | 152 (150-154) |
| Hot p99 | 302 (298-303) | 304 (304-306) | 245 (242-246) |
| Hot, worst | 350 (349-351) | 375 (354-378) | 382 (333-391) |
| Ordinary p99 from the drain on | 216 (209-218) | 211 (211-216) | 193 (187-203) |
| Drain | 413 (395-434) | 420 (363-441) | 399 (385-433) |
| Mean legs; share over three | 1.59; 3.1% | 1.60; 3.1% | 1.65; 5.9% |
| Home writes | 15,128 | 13,985 | 0 |
| Home lookups | 9,434 | 9,424 | 7,492 |

A hop takes about 130 ms at that distance, hence the slower pace. The runs favour pointers in two ways. They end before
the first pointer expires, so those writes are put off and not counted. And 12 depots allow only short chains.

## Choice

The selective rule, for its bound and not for its speed. With pointers alone nothing ends a chase, a chain can outgrow the
limit on legs once there are more depots, and mail needs every depot on the chain to be up.

## Wrong guesses

- The rule was meant to spare the homes most writes. It spares 8 to 16% here, since an ordinary agent always rests for a
  second and is reported anyway. Only hot agents gain.
- Pointers alone were meant to be worst for hot agents. They were best, by a fifth at 40 ms. The likely cause is the detour
  by way of the home after two pointers. A higher limit on forwards has not been tried.
