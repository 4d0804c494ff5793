# One fast host lets a command expire, and a command with no lease holds a drain

Both are open. A model found them while testing [the lease](delayed-order-acts-on-fenced-host.md) and [the rule for slow servers](slow-servers-stretch-outside-deadline.md).
Those fixes stay, since their bugs worked devices wrongly, and these only delay or give a true `EXPIRED`.

**Causes.** `EffectClock.disputed` puts an attempt off once the host's own clock has passed the deadline, even one counted from `turn.now()`.
`Attempts.putOff` counts no failure, so a drain waits for such a command for ever.

**Tried.** A draft took a deadline that lies whole milliseconds after its turn as counted from `turn.now()`. One outside deadline in a thousand would then lose
its guard, so the command must record how its deadline was set. The draft also let a drain treat a command as failing after five attempts that were put off. That part was not tested.
