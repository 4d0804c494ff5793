# A host whose clock was ahead expired every command

**Found by** a model, as tester of the fix to [the stretched deadline](k8-fast-clock-stretches-deadline.md), which caused it.

**How it showed.** On a host an hour ahead, 3 of 3 commands with 30 s to spare were `EXPIRED` at once.

**Cause.** Deadlines were made by the corrected clock, and judged by the host's own too. A twin, seen in the simulator: a depot's leader judged them by
its own clock, so one fast server expired every command of its district.

**Fix.** A `Command` carries the clock that judges it, and connectors ask `late()`. The host's own clock is overruled if it is ahead of every member that
it has heard. A host that has just started makes no attempt until it has checked its clock. The leader takes the host's corrected time when that
rests on a majority, and its own is over 2 s from both of the host's.

Shifting the deadline by the correction was rejected. The gateway would be told a wrong deadline, and mending the clock would stretch it.

**Test.** `WrongClockTest.oneWrongClockExpiresNothing` and the two after it. The simulator's check judged an attempt by its host's clock alone. It now
excuses a host whose clock is ahead of what a majority of its depot's members showed at one moment of the last 10 s. The first version took any servers, each at
any such moment, which a tester found too weak.

**Cost.** `Connector.Command` has a new component, and keeps its old constructors. A connector that still calls `lateAt(Instant.now())` follows its
machine's clock. A beat has one more flag. Speed not measured.
