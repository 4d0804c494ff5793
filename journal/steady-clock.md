# Timing a command's age

## The problem

A command is given 60 s, and then every process stops. Take two runs:

1. The clocks are right. The processes start again 35 s later, and the command should act.
2. The clocks were 30 s ahead, and are mended meanwhile. The processes start again 65 s later, and it should not.

Every disk and every wall clock shows the same in both, so a rule that sends the first sends the second. 0.4.0 sent both, which a scenario showed. It
also lost a command's age whenever both its leader and its host changed, since each timed it only in its own memory.

## The rule

A command with a deadline starts only if its age has been timed without a break. So neither run sends it.

- A depot has a steady clock: each member's monotonic clock plus an offset (`group/SteadyClock`). Each entry bears its reading, and an effect keeps that of
  its turn. The reading costs a depot's entry four or five bytes, and other groups' one.
- A member asks for the time ahead of its frames of the log: every 5 s, in each new term, and every time while it knows none. So a restarted candidate has
  each voter's answer before its vote. It takes the latest time that the round trip allows.
- A leader that has learnt no time begins a new run. Readings of other runs mean nothing, and their commands expire.
- A parcel's piece has its sender's reading, if the agent has effects. The receiving entry turns each age into a reading of its own clock.

That replaced the leader's table of ages, the host's memory of an earlier attempt's clock, and the rule that a command from over 5 s in the future expires.

## Options

| Option | Why not |
|---|---|
| Followers learn from the leader's heartbeats | One that waited in a socket gives too early a time, with no bound. And a restarted server that wins at once has heard none, so a quick restart of a leader would expire commands |
| Log the age with each release | It loses the time since the last one, and a command that was never released has none |
| Judge by the steady clock alone | Nothing would expire when most clocks jump ahead. But a monotonic clock stops while its machine is suspended, and a deadline from outside must hold once slow clocks are mended. So the later of the two times counts |

## Clocks that jump ahead

A command is not sent while most of its depot's clocks are past its deadline, though [it may wait for them to come back](bugs/commands/clocks-ahead-expire-commands.md). No rule avoids that and never acts late. Let every clock show 12:00 when a command is recorded, with a deadline
of 12:01. Then two of the three servers' clocks step to 12:02.

1. All were right, and those two have jumped. The command should act.
2. All were two minutes slow, the deadline came from outside, and those two are the first to be mended. It must not act.
3. All were right, and every machine was suspended for two minutes, which stops monotonic clocks. Those two are the first to learn the time. It must not act, even if its deadline was counted from `turn.now()`.

Every clock, disk and frame is the same in all three. So a rule that acts in the first acts late in the others, and waiting for the third server does not help, since it may be mended at any later time.
An early `EXPIRED` is true, and the agent can record the command again, but a late action cannot be undone. So the promises [state this as an assumption](../docs/promises.md#what-they-assume).
`SteadyClockTest.aDeadlineFromOutsideHoldsOnceMostSlowClocksAreMended` is the second run.

## Suspensions

A suspension stops a monotonic clock. A leader that woke in office stamped turns with its old time, and then caught up, so new commands aged by the whole sleep. A random seed showed it.

| Option | Verdict |
|---|---|
| Add each leap of the wall clock to the steady clock | A clock that was only set would expire every command |
| Linux's `CLOCK_BOOTTIME` | It counts only the suspensions that the guest takes part in, and not a hypervisor's |
| Correct the stamps afterwards, by a log record | The commands may have expired or left in a parcel by then |
| **After a leap, propose nothing until the others have answered** | Chosen. Entries that waited are stamped again (`group/Batches`). It waits for all members, or for 250 ms after the first |

So a leader whose wall clock is set forward by over a second commits nothing for a heartbeat and a round trip, and 250 ms more if a member is down. A leader that catches up also takes the earliest time that the answer allows. It took the latest, which aged commands by a slow answer's round trip.

A host now notes the leaps of its own wall clock too (`host/EffectClock`). It used to go by the skew of the host that recorded the command, so after a hop to a slower host it missed a suspension of every machine. `SuspensionTest` has both cases.

### What no rule can decide

**An early end.** A leader stamps a turn, and both its clocks stand still for a minute, either just before the stamp or just after. The other servers are paused meanwhile, and the turn's host is then lost. Every clock and frame at the servers is the same in both runs, but the command is new in one and a minute old in the other.
The same holds for a majority that slept together and cannot reach the rest, since to them it looks like a jump of their wall clocks. Expiring is the harmless error. Where the host survives, its monotonic clock could tell the runs apart. That is not built.

**A late start.** A command has 30 s. Take two runs:

1. Every machine is suspended for a minute, and the host's wall clock misses that. The command must not act.
2. Nothing is suspended, and the servers' wall clocks jump ahead by a minute. It should act.

All clocks show the same in both. 0.7.0 promised the second, since a bad time server is far more common. [0.8.0 expires the command in both](bugs/commands/suspension-stretches-a-duration.md).
A host with a slow clock that has restarted since the suspension sees just what the second run's host does after a restart.

Time on the network, before a hop to a slower host, looks the same as servers that are ahead. That case is not impossible: each turn could bear its host's monotonic clock, for its leader to compare with that host's beats. It is not built, and a link's 12 s of silence bound each leg.

## What it costs, and what is left

A restart of a whole depot expires its waiting commands early. So does a restart of most of it while the rest cannot be reached.

Time on a link is not counted: from the handler to its leader, between depots, and from the leader to the host. That matters only if the clocks are also
set back, and a link that is silent for 12 s is closed.

`SteadyClockTest` has each case. The simulator sets every clock back at once, and `Deadlines` judges each attempt and each expiry by true time.
