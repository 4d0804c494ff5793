# Slow servers stretched a deadline from outside

**Found by** reading, and shown by a model tester of 0.5.0 with the fault script of this name.

**How it showed.** All servers were two minutes slow. A command acted seconds after a client's deadline, which its host's right clock showed to have passed.

**Cause.** The host took the servers' side against its own clock, for sending as well as for expiring.

**Fix.** Once the deadline comes by the host's own clock, attempts are put off, with a `failing-effect` alert (`EffectClock.disputed`). The command still expires only by the depot's time, and is sent if the host's clock is mended first.

**Test.** `WrongClockTest.slowServersStretchNoDeadlineFromOutside`.

**Cost.** A host that is fast by some time makes no attempt in that much of a command's last time, unless the deadline was [counted from its turn](fast-host-lets-command-expire.md).

**What is left.** A deadline that the host's clock had passed before the command was recorded is [still taken as the servers count it](../../undecidable-clocks.md). Holding those too was considered: one fast host would then send no command with a short deadline.
