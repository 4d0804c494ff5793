# Bounded lanes

## The problem

A mailbox must recognise a repeat from any sender, and it travels with the agent. With 200,000 possible senders at 16
bytes each it tends to 3.2 MB an agent, or 21 GB/s of hops across the fleet.

## Options

| Option | Size | Why not |
|---|---|---|
| Keep every lane | 3.2 MB an agent | The figure above |
| Forget after a fixed time | 19 KB an agent at 10 minutes | A substation that is cut off for longer repeats its mail, and it acts twice. An exhaustive model finds that trace |
| Ask the sender, then forget behind a floor | Lanes of the last 20 to 30 s | Two envelopes and a small record for each forgotten lane |

## The choice

The third. The rules were model-checked within small bounds (2 senders, 3 messages each) before the code was written.

Where the code departs from the first design:

- **Mail saved by its sender's own commit makes no lane.** It is never transmitted, so it has no repeats.
- **A lane stores no time.** Numbers come from clocks, so the last number says how long it has been idle. That also
  keeps a lane whose number is ahead of the local clock.
- **Early mail is dropped, not held.** The gap answer echoes a round number, and the sender goes back once a round.
  It costs a round trip after a reordering and saves a buffer with a cap of its own.
- **`sweeps` rises for each lane, not each batch.** Marks arrive one by one anyway. No lane is forgotten for 5 s after
  a doubt, which is what lets a vouching land.

## A hole in the design

An agent's `create` travels as mail. If the home refused it for an unknown type, the first message came back as
undeliverable. A late repeat could then succeed once the type was deployed, and deliver that same message. The home now
commits each refusal.

## A million one-time senders

One run of [`OneTimeSendersTest`](others-failures.md#a-million-one-time-senders), recorded in commit `3ae0ce6`, on 8 shared cores of an AMD EPYC. Heaps are after a
full collection.

| Senders so far | The receiver's lanes | Agents in depots | A server's heap | A host's heap |
|---|---|---|---|---|
| 0 | 0 | 1 | 11 MiB | 9 MiB |
| 100,000 | 48,361 | 23,722 | 79 MiB | 11 MiB |
| 500,000 | 46,845 | 22,934 | 172 MiB | 11 MiB |
| 1,000,000 | 43,407 | 22,796 | 280 MiB | 11 MiB |
| 1,000,000, at rest | 0 | 1 | 241 MiB | 10 MiB |

Lanes, retired agents in depots and hosts' memory level off: there were never more than 50,069 lanes. A server's heap does
not. Homes keep every name for ever, and each server here runs every home, so it grows by about 240 bytes a name.
