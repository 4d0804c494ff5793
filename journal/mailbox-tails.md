# A hop that costs the same whatever waits

**Problem.** Each hop between depots copied the whole mailbox through the new depot's log. An agent that needs a hop for every few messages therefore paid the square of its backlog.
0.6.0 only [capped the mailbox](bugs/memory/hopping-agent-never-catches-up.md) of such an agent at 625 messages, which did nothing for what had gathered while it was away.

**Decision.** A parcel carries the head of the mailbox. The rest stays behind as a numbered segment, and is fetched in order. [The manual](../docs/internals/tails.md) has the mechanism.

## Figures

In `laden-hops`, every fortieth message needs a command in the other district, and servers have lines of 20 Mbit/s. It ran in the simulator, three times for each release in turn. The three gave the same figures, as they must.

| Backlog | 0.6.0: seconds, log bytes a message | With tails |
|---|---|---|
| 1,000 | 1.3, 458 | 1.1, 286 |
| 4,000 | 12.1, 1,809 | 4.7, 333 |
| 16,000 | 128.6, 7,216 | 19.2, 344 |
| A message of 16,000 against one of 1,000 | 6.1 times the time, 15.8 times the bytes | 1.12 and 1.20 |

The last 20% is mostly the head: a short backlog runs out, and so spends more of its hops with less than a full one. `LadenHopsTest` holds the story to 1.5, with two variants:

| Backlog from | Log bytes a message, at 1,000 and 16,000 | Time, 16,000 against 1,000 |
|---|---|---|
| A client's lane | 447, 540 | 1.17 |
| An agent that goes on sending 100 a second | 350, 431 | 1.14 |

`faults/memory/laden-hops` does the same on real processes, with a client's backlog. In one run each, a message cost 610 and 740 log bytes with tails, and 1,219 and 19,730 with 0.6.0. That is 1.21 times against 16.2.

## The model

`models/tails.cpp` came first. It has crashes, repeated and late pieces, hops back, purges and retirement. The rules passed, up to 19 million states with four letters and three hops, and each of twelve removed rules fails.
One of those is worth knowing: a segment that is numbered by its depot alone is overwritten when the agent hops back and leaves again.

The model has no notices, and that hid the only bug that the seeds found. A read waited until so many entries had been taken from the mailbox. Notices now pass the tail, so they were counted in place of letters, and 7 of about 160 seeds
saw a read return early. A read now also counts letters.

## Options

None of the rejected ones was built, so their costs are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| How large is the head? | 32 KiB at 200 bytes and its payload for each letter, so about 150 small ones | 64 KiB of payload would hold the story's whole short backlog, and several times that of the long one |
| Where does new mail go? | To a second queue, the rear. The mailbox itself stays a prefix of all that waits, so skips, passes and the order of a creation's message needed no change | A mark inside the one queue. Every search and the spilling would have had to stop there |
| What bounds the list of segments? | A rear under 32 KiB travels, so a full mailbox has about a thousand at most | Refusing mail past eight segments. That is a low cap again, for just the agents that it was to be lifted for |
| Do notices wait in the tail? | No. A command's outcome then never waits for a third depot, and a purge drops whole segments | Strict order. Each segment would need counts of its outcomes, and a purge would have to fetch it to keep them |
| Who sends? | The agent's depot asks, within the credit that it grants the holder | The holder pushes. It would have to chase the agent |
| A segment in the agent's own depot | It is fetched through the log like any other | A record that only moves it. That saves about 17 log bytes a small message, for a second rule |
| What does a restore do? | It keeps tails and segments as they are, and drops those that do not match | Joining each tail to its mailbox, which needs the states of all holders at once |
| When is all fetched? | After 10 s in one depot | At once, which is the square again. Never, which ties an agent to a depot that it left long ago |

**Clients' lanes.** The plan overlooked that a lane has a slot for each waiting message, of about 12 bytes in a parcel. With 16,000 of them, a client's backlog would have stayed quadratic, and without its cap.
So the slots of letters in segments are left out, and are made again from the letters. They come back without their digests. A repeat of such a number is answered `too-old`, as one beyond the last 256 always may be.

**Outboxes still travel whole.** The model was not extended to them, so nothing shows that it would be safe. A mark promises that its sender will never again send a lower number, and a vouching that a letter is still unacknowledged.
Both are read from the outbox in one commit, and with a part of it in another depot they would need a summary that travels. An outbox also drains at the speed of its receivers, and not of the agent's hops.

## Costs

- An outage of a depot delays the mail of agents that left it in the last 10 s with a backlog, or that have kept hopping since.
- A salvage that lacks a depot can now lose mail of an agent that survives. It says so first.
- A segment is freed only when all of it has been fetched, so for that time its fetched part is held twice.
- An agent that hops a little less often than every 10 s fetches its whole backlog in each stay. That delays no hop.
- Each agent's object has 16 more bytes.

## What a second reader found

Someone who had not written the code read it, and aimed scenarios at what looked weak. No letter was lost, repeated or out of order.

| Finding | How it showed | What was done |
|---|---|---|
| A slow piece was asked for again, and each copy delayed the next | Five letters of 4 MB on lines of 4 Mbit/s were sent 32 times in 300 s, and three were still unhandled. At 20 Mbit/s they were sent 10 times | A probe tells a lost piece from a slow one, as it does for parcels. Each is now sent once |
| An agent that kept hopping left before its piece came, and asked for it in each stay | Four letters of 1 MB were sent 17 times | Its hop waits for one piece. They were then sent 7 times, since it still asks for the next just before it leaves |
| Mail that would free memory could not pass a waiting turn from behind a tail, which was not fetched for lack of memory | An agent stood still with 886 messages | Such an agent fetches its tail, which spills. Below the last eighth it still waits, which is a known limit |
| A purge after a salvage called handled messages skipped | A wait for a reply got `skipped` | It gets `too-old` |
| A source that was forgotten at level 7 leaves records that pass for a lane's letters | A broken invariant in the new depot | It is a known issue. Checking at the cut would read every spilled letter in one step. The exact fix is to omit only slots that were made at level 8, which needs a field in each lane |

A depot that held a segment was also emptied, or put back from images, and then trusted with `--accept-loss`. So was the depot that fetched it, from images. A witness halted the group each time.
