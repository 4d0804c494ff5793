# Pressure falls where work enters

## The problem

A handler waited when its outbox was at a cap, or when memory was short. A handler that waits stops its mailbox, so agents that wrote to each other could deadlock.
Each deadlock had been given its own cure: half of a mailbox kept in reserve, a distributed detector of rings, mail that passed other mail, and five kinds of loan.
Three deadlocks were still open ([workers](workers-that-order.md), [a mesh](mesh-past-the-reserve.md), [replies](replies-that-fill-memory.md)), and [a model](rings-model.md) showed a fourth.
The caps also took an absent receiver for a slow one: one parked agent stopped all of its sender's timers after 21,100 messages.

Once long queues could lie on disk, the caps protected nothing that a disk quota could not.

## Options

| Question | Option | Verdict |
|---|---|---|
| How is a relay's source slowed? | Not at all, until the quota | A meter that feeds a slow archive through a filter would fill the disk |
| | A backed-up agent refuses mail | Two such agents refuse each other, which is the old deadlock |
| | **It tells its feeders, whose timers or outside sends wait** | No handler stops. The word counts down from 16, or a cycle would keep it alive |
| Who keeps a mailbox's cap? | The replicated rules, as before | They cannot know that a host is dark |
| | **The leader alone** | Mail that is on its way through the log may pass the cap, which is harmless on disk |
| What of a backlog when its receiver returns? | It counts against the cap | Every sender's timers would stop for the whole drain |
| | It never counts | Under overload it would never drain |
| | **Its excuse shrinks by a quarter of what is handled** | Senders keep three quarters of the receiver's speed |
| What stops a cascade? | Pausing the largest producer | It would not go on by itself |
| | **In the last eighth of the quota, turns that multiply mail wait** | New work stops at three quarters, so work that is inside has an eighth in which to finish |
| Is a missing name absent? | Yes | A typo in a timer could make millions of queues, which do not spill |
| | **No** | Its sender's timers wait, as before |

## What went wrong on the way

- A cascade used to stop at three quarters of the budget, and the last quarter hid that depots hear of each other's growth late. With an eighth, and no disk, 30 agents took a server to 9 MiB of its 8.
  A depot now counts its uncommitted mail once for each depot of the server.
- For state, the same lateness let six depots take 42 MiB of 32 together. A depot now takes only its part of what is left at once, and waits for more, each depot 200 ms longer than the one before.
  That staggers growth which has a common trigger. It is no lock: turns whose second runs happen to end together can still pass the line. Claims announced between depots would close that, at the price of another protocol.
- Agents that only pass mail on never wait, so they could fill the disk for a source whose own queue was empty. While room is short they too slow their feeders.

## The price

- A cascade runs until it has used seven eighths of the disk's quota, where it used to stop at its caps or at the heap. Its neighbours share their depot with it for that long.
- Retiring one member no longer frees a cascade, since the mail that comes back takes the same room. Recall and purge do, and so does new code.
- Work that must hold more than that at once still waits for room.
- While a turn waits for the heap, no other sender's mail passes it. A message that would shrink that agent waits too.
- `OutboxFullException` is never thrown, so a handler cannot shed load by catching it.
