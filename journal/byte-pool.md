# One pool of bytes for each process

## The problem

Each kind of large copy had a class that counted it, added after a process had run out of heap. Nothing bounded their sum, and some kinds had no count. Four scripts and a scenario failed:

| Test | What had no bound |
|---|---|
| `waiting-creations-end-client`, `SenderTest` | A client's copies in links: 16 MiB for each group, and repeats beside that |
| `rewrite-ends-tiny-host` | Turns could take the 8 MiB that loads left for the host itself |
| `many-gateways-end-host` | One answer of 4 MiB for each webhook |
| `slow-devices-starve-their-gateways-reads` | Nothing, but stalled answers held all the room |

## The rule

A process has one `BytePool`. Each purpose or peer has an account in it, with a limit. A lease must fit both, but **an empty account is never refused**.

| Process | Capacity | Accounts |
|---|---|---|
| Server | 128 MiB and an eighth of its budget | Large turns, entries read back, and one toward each other server |
| Host | Its heap, less 8 MiB | Agents, loads, turns, readings |
| Client | Three eighths of its heap | Waiting messages, copies in links |

| Option | Why not |
|---|---|
| One queue for the whole pool | A turn holds its lease until it commits, which needs a lease toward a follower. One queue deadlocks there, and a stalled peer at its head stops all |
| A fixed share for each account | A server has as many accounts as peers, so a share would be smaller than one turn |

The price of the rule is that first leases can pass the capacity, by one item for each account.

`Turnstile`, `Turnstiles`, `WaitingMail` and `AnswerRoom` are gone. `LargeRoom`, `TurnRoom` and `Lodging` remain, and count in the pool. Each is a protocol as well: a grant to a host, a turn that is
abandoned, a load that is put off. Parcels and loads on a server are still bounded for each depot, outside the pool.

## Answers that stall

An answer's sender decides when it ends, so a lease that is held while it arrives can be held for ever.

| Option | Why not |
|---|---|
| A place for each endpoint or device | That was the bug: places grow with the endpoints |
| Take a stalled answer's place away | By reasoning, 40 answers that each pause for 6 s would take each other's places, and none would end |
| Overflow to temporary files | Chosen |

A whole answer then leases from the host's pool before it is read into the heap, through `Connector.Room`. That lease ends with no help from the device. All 40 reads of
`many-gateways-end-host` now end, and the bystander of `slow-devices-starve-their-gateways-reads` is answered in 0.3 s. Each was run once.

## Wrong guesses

- The tiny host was first put down to the collector's regions, which double a value of 1 MiB. Hosts use the serial collector, which has none.
- Taking 8 MiB off every host's turns failed seven scenarios, whose simulated hosts have tiny heaps and no runtime. Only a real process leaves it out.
