# When a client repeats a call

## The problem

The client sent every unanswered call again, payload and all, after 125 ms. That gave a wrong answer and a collapse:

- One copy's refusal became the receipt while another copy was in flight and then saved. Under faults, HTTP said
  `not-saved` of an applied message 21 times in 10,266.
- A slow depot was sent more the slower it got.

## Options

| Option | Verdict |
|---|---|
| Call every refusal after a repeat unknown, and keep the repeats | Not built. True, but any slow link would make every refusal unknown, and the load stays |
| Commit each refusal, so that later copies get the same one | Not built for mail: it adds a log write just when a depot is overloaded. Used for operators' orders, which are logged anyway |
| Ask after a message without its payload, and count the copies | Chosen |

## The choice

An **offer** names a message by its lane and number, and changes nothing. The depot answers it behind whatever it has
proposed, so a message that is merely slow has had its own answer by then. Only a lost one is asked for.

- A refusal becomes a receipt only when every copy has been answered. Otherwise the receipt is unknown. A home may
  send a chasing envelope on twice, so the depot marks its refusal of such a one.
- A call is asked after when a later one on its link has been answered, within a budget of 500 a second. Otherwise it is
  probably in a queue, and at most 50 a second scout for a dead leader.
- A client has at most 4,096 writes or 16 MiB unanswered at each group. The rest wait in the client.
- After a refusal for want of room, the next message is offered first. One that came out of order waits for its predecessor.

## Figures

From `ReceiptScenariosTest`, in the simulator, with the earlier client and this one against the same servers. The parts
were not measured one by one.

| Story | Payloads before | Payloads now | Offers now |
|---|---|---|---|
| 200 messages, disks that take 0.6 s | 1,200 | 200 | 11 |
| 20,000 at once, a depot that takes 0.1 ms a frame | 192,396, in 10.5 s | 20,001, in 6.7 s | 67 |
| 40 tries at a full mailbox | 40 | 1 | One for each later try |
| 100 messages, the first lost | 596 | 200 | Not counted |

## What it costs

A message that was really lost takes one more round trip. A refusal that follows a broken link is reported as unknown,
since the copy on that link may have arrived. A `Sender` still settles that by opening its lane again.

## A wrong guess

A test expected a slow refusal to reach the caller. An offer by way of the home overtook it, the message was asked for
and saved, and the refusal was rightly withheld. The test now compares the receipt with what was saved.
