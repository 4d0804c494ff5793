# History is mail to the agent's home

## The problem

A model, trying 0.4.0 as a new user, switched four devices. Seconds later `inspect` said only "has retired", and no command or log showed the switchings.
Exporting records through effects gave 106 a second for one device name. A trace ended at its first timer, hop or read.

## Where records are kept

Only the chosen option was built, so the others have no numbers.

| Kept in | Verdict |
|---|---|
| Each depot | The cheapest to write. But a reader must merge depots by hops to get an agent's order, and a storm evicts its own district's history |
| Sink agents | Order comes free. But history would hop, and be open to a host's stolen key |
| **The agent's home** | Order comes free, load is even, and a home outlives its agents |

A record is an ordinary letter, so outboxes, parcels, spilling, flow control and backups' cuts needed no new code. The home's lane is one number beside the name, and needs no sweep.
The price is that a record can be read only a round trip after its turn, and not while its home is down.

## Choices

| Question | Choice | Why |
|---|---|---|
| Does a slow reader hold writers back? | No. It is told of a gap | A forgotten dashboard must not stop a breaker |
| How does a reader wait? | Its client asks again, 10 to 100 ms apart | A wait parked at every home would need cancelling at all the others when one answers |
| How is a restore told? | The cursor lists each restore's era and offset | A checksum alone misses a reader that is behind the cut, and cannot say where to go on. An era alone skips records when a later backup is restored after an earlier one |
| And a loss with no restore? | A running checksum | Offsets are used again then too |
| Is the quota for a feed or for a partition? | For a partition | With 200 homes, 256 MiB for a feed would leave a busy agent 1.3 MiB |
| Where does a cause travel? | As text, in the place of a letter's `traceparent` | Plain mail keeps its bytes. A timer gains one byte |
| Does every command start a cause? | No | Each poll of a device would then make all the mail that follows it larger |

## Traps

Each has a mutant in `hopmail-sim/mutants.toml`.

| Trap | Rule |
|---|---|
| A lone letter is settled by its sender's attachment, and a paused agent has none | History always goes through a queue |
| `recall --discard` would erase history | No recall covers it |
| A report of a move rebuilds the name, and would lose its lane | A name is changed only by its own methods |
| A stray copy arrives after the retirement, when the lane is gone | All of a retired agent's history counts as saved |
| A deposed leader is behind the reader's cursor | It confirms that it leads before it answers |

## Wrong guesses

- Giving timers a cause broke the replay of 0.4.0's logs, since turns were read in place whatever their format. `KeptDataTest` caught it. Older turns are now decoded.
- `why` first kept the commands that it found last. One partition can be searched far ahead of another, so it now keeps the latest by time.

## Numbers

Three servers, two hosts and the client shared three cores of a machine whose load average was over 70. Each figure is one run of `experiments/feed-rates`.

| 2,000,000 creations | Time | Servers' CPU |
|---|---|---|
| Before | 88 s | 201 s |
| With a record of each | 83 s | 189 s |

The difference is noise. These were the feed's own rates, in records a second:

| Value | Emitted, and followed in Java | Catching up in Java | Catching up over HTTP, in Python |
|---|---|---|---|
| 100 bytes | 104,000 | 860,000 | 66,000 |
| 16 KiB | 3,600 | 20,000 | 4,300 |
