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

## What it costs, and what is left

A restart of a whole depot expires its waiting commands early. So does a restart of most of it while the rest cannot be reached.

Time on a link is not counted: from the handler to its leader, between depots, and from the leader to the host. That matters only if the clocks are also
set back, and a link that is silent for 12 s is closed.

`SteadyClockTest` has each case. The simulator sets every clock back at once, and `Deadlines` judges each attempt and each expiry by true time.
