# Many leaders fail over at once

## The problem

With `--district-size 1` on three servers, a kill moves 10 to 20 leaders. `servers.toml` recovered in 737 to 1,010 ms, against
a bound of 1 s. CPU profiles of the survivors, cut into 50 ms slices, showed where that went:

- The election took 120 to 180 ms. The two followers had no link, and their handshake queued behind hundreds of others.
- Handshakes went on for 450 ms, and took 2.3 core-seconds. No part of a handshake stood out: there were too many.
- All of a server's groups had the same second member, so one survivor took every leader.
- The worst kills were those whose heir had restarted 8 s before. It had replayed its log for 7 s, waiting for one small read
  at a time. Its heap had grown from 4 to 16 GiB with 3 in use, in pauses of 200 ms. Then it compiled on up to 9 cores.

## Options

`experiments/kills.toml` with district size 1, on a shared 32-core machine whose speed drifted by a quarter between runs. Each
row has the rows in bold above it. A run gives four recoveries, in ms; in the first, every server is warm.

| Change | Recoveries | |
|---|---|---|
| None, under a profiler | 481, 878, 572, 1,026 | |
| **Heirs spread evenly, followers linked, heap growth by need** | 580, 974, 874, 908 | The cold server now always gets a share |
| **The log read a file at a time** | 578, 764, 966, 703 | Catching up takes 3.5 s instead of 7 |
| A cold member stands last | 492, 822, 1,058, 316 | After two kills, neither survivor has ever led |
| **A search tries the heir first** | 495, 808, 559, 673 | A few messages took 1.5 s |
| **Kept frames are always passed on** | 455, 1,485, 1,031, 891 | A right guess may be sent before its member leads |
| **One repeat for a run of new leaders** | 689, 755, 846, 680; 410, 901, 695, 779 | There had been one for each leader |
| **Four compiler threads** | 464, 771, 490, 516; 580, 993, 679, 637 | |
| **An heir makes its links beforehand** | 439, 778, 629, 413; 469, 491, 471, 431 | |

Single runs on such a machine cannot rank the small steps. Those were kept because each removes work that the profile showed.

The builds then ran alternately with `dc75fbf`, three times each, on machines of an older generation. Each row had its own machine,
so compare only within a row. These are medians and ranges, in ms. [The figures of 0.2.0](figures-0.2.0.md#faults-and-storms) have the
full workloads.

| With district size 1 | Commit | Before | After |
|---|---|---|---|
| The worst of four recoveries from a kill, at half the rate | `9fe2317` | 2,343 (1,164-2,619) | 736 (612-1,023) |
| The same, without heap growth by need | `5cb4060` | 3,457 (2,976-4,506) | 1,586 (915-2,449) |
| Recovery from a blackout of everything, at 0.6 of the rate | `9fe2317` | 18,530 (18,530-19,120) | 19,022 (18,694-20,185) |

Beside the first row, `chains.toml` on 16 cores had a p99 of 18.9 (18.5-28.5) before and 19.6 (19.3-21.5) after.

Linking heirs beforehand is the option that [Stragglers](stragglers.md) turned down unbuilt. It triples the links between groups, but
an heir's are idle: one question and one answer every 3 s.

## What failed

Giving a restarted server its depots back one by one, from 2 s on, was meant to warm its code under little load. All its
groups caught up at the same moment, so the early ones went together, and some mail waited 2 to 3 s.

Heap growth by need (`-XX:G1ExpandByPercentOfAvailable=0`) ended the 200 ms pauses, and was taken out again. After a blackout the
heap must really grow, and `HeapWarmer` cannot map what is not yet part of it. On a machine whose fresh memory had become slow, each
server then paused for 9 to 12 s in all instead of 5 to 7. Recovery took 31 and 33 s instead of 23 and 28. A step between the two
was not tried. The three losers are in `experiments/speed/`.

## Wrong guesses

That TLS certificate checks in Java were the cost of a handshake: they are a sixth of it. That a replay was slow because its
code was cold: its threads were mostly asleep. That a quicker replay would shorten the recovery from a blackout.

## Two of these did harm

Four compiler threads were taken out again, and only small entries are now read a file at a time.
[A server comes back under load](returning-server.md) has why.

## Found on the way

Mail whose pointer led to a depot out of reach bounced between that pointer and the home until it had 12 legs. It now goes
toward that depot, once the home has sent it back.
