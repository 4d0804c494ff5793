# Removing a host dropped the events in its spool

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A drain called a host safe while its spool held about 1,900 of 2,000 acknowledged events. The removal lost them, with no gap and no alert.

**Cause.** No server knew what a spool holds.

**Fix.** Each beat names the devices that have a backlog. Such a host is not safe, and the roster does not remove it. An agent keeps the name of the host that last fed it, and gets a gap once that host is removed or revoked. See [what follows a device](../../device-history.md).

**Test.** The script, `SpoolMovesTest` and `ClusterStatusTest.aHostIsNotSafeWhileEventsWaitInItsSpool`. The record check no longer excuses a lost event because its host has left.

**Cost.** Fields of level 9 in beats and in each spool's mark. A host whose spool is stuck must be stopped before it is removed. Each removal gives a gap, even if nothing was lost.

**What is left.** An agent that has never had an event of the device [hears of it with the first](first-event-is-lost-with-its-disk.md).
