# Documents that contradicted each other

A model read the documents of 0.7.0, and found 30 places where they contradicted each other or the requirements. Another model, which wrote none of them, checked each against 0.8.0.
Where only the wording was wrong, it corrected that. No promise was weakened to fit a bug.

## These need a change of the product

| No. | The promise | What happens | Why it is open |
|---|---|---|---|
| 1 | An older incarnation's effects are rejected | A host that freezes after its last check still writes, late | Only the device can fence that. The device is now blocked for every agent meanwhile |
| 2 | Only one copy of an agent acts | Two act after a wrong `--switched-off` or `--without-hosts` | Neither side can tell while the cut lasts. A plain failover is now safe, and the promises list both options as assumptions |
| 3 | Acknowledged mail takes effect, in order | Mail for a retired agent comes back, and an operator can skip, resend, recall or purge | By design, and each is told or audited. The requirements have no such exception |
| 4 | The mailbox moves with its agent | The tail stays in the old depot, whose outage stops that mail | The price of [quick hops](../docs/internals/tails.md). Concepts now says so |
| 5 | Mail lands on hot agents, and a storm takes seconds | [The fleet](../docs/measurements/fleet.md) misses both bounds | Not measured again |
| 6 | The home records the host, and a host leaves a pointer | The home knows the depot, and depots keep the pointers | By design. See [Architecture](../docs/internals/architecture.md) |
| 23 | Commits go on at the full rate under overload | At many times the peak, the cluster does less | A known issue. The promise stands |
| 24 | A slow line costs seconds | A leader can be slow to leave a thin one | A known issue. The promise stands |
| 26 | Agents run the old code during a download | One that was idle since its host's restart runs nothing | A known issue. The promise stands |

## Ended by a fix

| No. | Subject | Now |
|---|---|---|
| 7 | `within` could be sent late | Most servers' clocks end it. The Javadoc says that they can do so early |
| 9 | A timely reply could lose to its time limit | It wins |
| 10 | A depot that missed a hold could send a stale command | It needs the roster's word |
| 11 | A restore at level 7 had no hold `restore` | No restore is below level 8 |
| 12 | An event without a time could act twice | A gap takes its place. The [known issues](../docs/known-issues.md) have what is left |
| 15 | Ended sessions came back, and a revoked person's approval counted | Neither does |
| 25 | Whether a resumed server is noticed | The promises list the cases that are not |

## Settled by wording

| No. | Corrected | It now says |
|---|---|---|
| 8 | `Turn.create` | Other senders wait for the creating message, as `FirstMessage` makes them |
| 9 | Promises | An answer to a wait that has ended is dropped without a word |
| 12 | Promises | Events in a spool are lost with its disk |
| 14 | Promises | Timers go by clocks too, and leases need monotonic clocks of about the right rate |
| 16 | Holds | Hosts hand in holds after a restore |
| 17 | `Agent.onHopFailed` | It can come before earlier messages |
| 18 | `Outcome.Status.UNKNOWN` | Other agents' commands are refused |
| 19 | The recipe and the API's routes | A broadcast needs `read`, `send` and `operate` |
| 20 | The API's opening | It also lacks founding, backups, restores, failovers and rejoining |
| 21 | Promises | A device's first events and an MQTT bridge wait for the roster |
| 22 | Replication | The two-site layout is an exception for groups of four |
| 24 | Promises | A gross stall costs about 3 s, and a mild one about 7 s |
| 26 | Deploying | A host that starts without the jar joins once it has it |
| 27 | The recipe for upgrades | A package's units stop first, and the steps merely choose servers first |
| 28 | Security | A host sends events under its devices' names |
| 29 | `Client.purge` | Outcomes and word of failed hops stay too |
| 30 | The API's errors, and Python's | `provider-unreachable` is listed, and Python has three codes of its own |

No. 13 concerned the README, which now says that `CONFIRMED` is the device's word that it carried the command out. [The IEC 104 recipe](../docs/recipes/iec104.md#what-an-outcome-proves) says how much that proves.
