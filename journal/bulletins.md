# Bulletins of arrivals

**Problem.** A fifth of the fleet's mail went by a pointer or a home, because its sender's hint was missing or stale. Each detour is another crossing, and the slowest mail is the mail that detours most.

**How we knew.** The simulator ran `fleet.toml`'s traffic and hops for 2,000 agents on 40 depots, with every crossing at 20 ms, and counted each letter's legs.

| Option | Result |
|---|---|
| Longer-lived hints alone | A hint that is several hops old is slower than the home, which is why they lasted 15 to 30 s |
| Tell only the depots of an agent's recent senders | Not built. It does nothing for strangers, who send a fifth of the mail |
| **Tell every depot, 16 bytes an arrival** | Below. An agent gets about 60 messages for each hop |

| One seed | `66fe11f2` | With bulletins, and hints of 1 to 2 minutes |
|---|---|---|
| Mail with more than one leg | 20.3% | 0.6% |
| Legs a message | 1.185 | 0.980 |
| Envelopes that homes forward, a message | 0.181 | 0.001 |
| All mail: p50, p99 in ms | 162, 186 | 162, 166 |
| Mail to agents that hop every 600 ms | 283, 419 | 163, 298 |
| Bulletins, a message | | 0.72 frames, 13 bytes |

**The price** is those frames. That run has a hundredth of the fleet's traffic, so nearly each bulletin holds one arrival. A leader sends 2,000 a second at most, and each may wait to share another frame's packet. It has not been measured on many machines.

**Who is left out.** An agent that has never had mail from another depot is not announced, so creations cost nothing. Skipping all that had no mail in their last stay would save more, but in a quiet fleet every hint would then be stale, for four times as long as before.

**Memory.** A leader now has a hint for every roaming agent. The table may grow to a 64th of the budget, and 128 MiB at most.

**Checks.** `BulletinsTest` counts detours with and without them. Every odd seed of the simulator loses all bulletins.
