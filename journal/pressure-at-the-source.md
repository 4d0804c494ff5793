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

## Runs on real processes

Each is one run, with three servers and three hosts on three cores that two or three other clusters shared. They show what goes on, and not how fast it can.

**One dead receiver** (`a10bf067`, heaps of 1 GiB). A dispatcher had one timer that wrote to 200 healthy agents, and one that offered up to 20,000 messages of 256 bytes a second to an agent whose host was off.

| Host off for | Sent to the dark agent | Sent to the healthy |
|---|---|---|
| 16 s | 153,000 | 1,540 |
| 36 s | 395,000 | 2,940 |
| 64 s | 675,000 | 4,640 |
| 91 s | 1,002,000 | 6,530 |
| The end | 1,668,000 | 10,220 |

The healthy agents' mail kept to about 70 a second throughout, of at most 100. Near the end a server had 78 MiB of live heap and 1.4 GiB on disk.
All the mail had been handled about 140 s after the host was started.

**A region that is off** (`e668c976`, heaps of 512 MiB). Its 2,000 agents were sent 2,000 messages of 1 KiB a second for nearly four minutes, until 465 MiB waited. A server then had 65 MiB of live heap.
No send was refused, and all 37,400 questions to bystanders were answered. In one round of four, the client that creates agents heard no server within its 3 s.
The drain was slow: nearly two minutes after the host's start, when the run ended, 399,686 of 503,918 messages had been handled, and a bystander had waited up to 7.9 s.
A shorter run had a share of twelve cores. There 180 MiB waited, nothing failed, and all 168,580 messages had been handled at the first look, some 10 s after the host's start.

**Short of cores.** `ring-of-three-jams` finished only 40 of its 512 orders in time on those shared cores, and `largest-turns-kill-servers` 62 of its 90 turns as one of up to nine clusters on twelve cores.
Each passed when it had three cores to itself.
