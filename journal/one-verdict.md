# One verdict for each attempt

## The problem

In 0.7.0 "may this command go?" was answered in four places, each with its own mix of holds, unknown outcomes, grants and approvals. It was last asked when the depot released an attempt.
But an attempt can then wait for many seconds in a connector's queue, and only a hold could reach it there. Five scripts by model testers, and one seed of the simulator, showed what slipped through.

## The design

- `OffLimits.verdict` says go, wait or refuse. It is asked for each new command, before a release, after the release commits, and with each repeated order.
- Its grounds are the holds, the unknown outcomes and the map. After any change, every unfinished command is judged again, 4,096 a tick. No event has to remember to mark an agent.
- `HoldIndex` finds a command's hold, in force or past, in nine look-ups at most. Before, each command scanned up to 6,000.
- A refusal of an attempt that is under way becomes a withdrawal in the log. The order is then repeated with the refusal, and the host stops its mandate. Orders had that field already, so no format changed.
- `DeviceLines` lets one attempt at a device be under way at a time, first come first served. It lives in the leader's memory, and a new leader rebuilds it from the released attempts.

## Two agents at one device

| Option | Verdict |
|---|---|
| Call off the waiting attempts when one ends unknown | Too late. Modbus writes the next at the very moment of the timeout |
| A queue for each device at the host | It saves the commits between attempts. But the host would have to judge what becomes unknown, which depends on earlier attempts at other hosts, and it would not cover a shared connector. Not built |
| Take turns only at devices without ids | A device with ids can end unknown too, at its deadline or by a hold. Not built |
| **The depot releases one at a time** | Chosen. It covers every connector, and works with hosts of 0.7.0 |

### What taking turns costs

`experiments/commands/busy-device` sends commands to one webhook device, from agents on one host. These are two runs of each build, on four cores that another script shared.

| The device | Agents | 0.7.0, commands a second | 0.8.0 |
|---|---|---|---|
| Answers at once | 1 | 129, 92 | 142, 101 |
| Answers at once | 8 | 317, 336 | 136, 103 |
| Takes 50 ms, one at a time | 8 | 19.6, 19.8 | 17.0, 16.4 |
| Takes 50 ms, many at once | 8 | 93, 112 | 16.6, 16.5 |

So many agents get no more from a device than one does. Each attempt is followed by two commits and a round trip to the host, which took 7 to 11 ms here. That costs a serial device a sixth of its rate.
A gateway that works in parallel loses most, and should be given a device's name for each thing that it operates.

The bench pays this too, since all its agents command one shared device. In a fleet's run of `worst-week.toml` its commands' p99 was 29.5 s, beside 15.7 s for all messages. Each district sent 7 commands a second, and an attempt takes two commits of about 25 ms.
So the likely cause is a line that is half full, and drains a fault's backlog slowly. `experiments/commands/one-breaker.toml` shows that on three cores, in two runs of each kind. No fleet has tried the second row.

| The device's name | p99 of messages, s | p99 of commands, s |
|---|---|---|
| One for all agents, as the bench has it | 12.3, 13.2 | 15.5, 17.7 |
| One for each agent | 13.9, 12.2 | 14.2, 12.6 |

An attempt that never ends now holds up other agents too, until their deadlines. Their outcomes name its agent. One whose host is down [is given up](bugs/commands/parked-attempt-blocks-shared-device.md).

## An old command needs the roster's word

[0.7.0 chose to send](holds.md#a-depot-that-missed-a-hold) an old command after a second of silence, so that retries would outlast the roster. That weighed only two options, sending and waiting.
A refusal is a third. It is true, it frees the device's line, and a new command needs no roster.

- A command over 3 s old waits for the roster's word, and is refused after 5 s of silence. One that may have acted waits until its deadline, since a refusal would make it unknown.
- The first version counted only "you lack nothing" as an answer. While holds change fast, every answer is a newer book, so that now restarts the wait.
- The question has no number. An answer that comes after the 5 s may be from before a hold, so it only starts a new question, a second later.

## What is left

- Turns are by host. A command for a device's former host that starts or is retried after the device has moved takes no turns with those at its new host.
- Behind a shared connector, agents of different districts do not take turns. That needs one group to hold a lock for the fleet.

- A depot that is cut from the roster does not call off an attempt that it has released already. A hold never came into force there, and says so.
