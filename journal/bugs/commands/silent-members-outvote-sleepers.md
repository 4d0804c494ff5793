# Silent members outvoted those that had slept

## What was seen

Seed 2108 of the simulator, at `9612a4a07`. A command counted as 0.8 s older than it was, so it could have expired early.

## Cause

All five servers of a depot were suspended for 12 s, at nearly the same time. The leader woke, and two members answered it. Most of those three had seen their wall clocks leap.
But the leader also counted what the other two had said before the sleep, and so kept its old time. It stamped a turn with that, and learnt the right time only afterwards.

## Fix

When the leader's wait after a leap ends, it forgets the word of each member that has not answered, and counts again (`group/SteadyClock`).

## Test

`SteadyClockAnswersTest.whatSilentMembersSaidBeforeASuspensionDoesNotOutvoteThoseThatSlept` failed before the fix. The seed passes with it.

## Cost

In a group of four or five, two clocks that jump ahead together expire waiting commands if one is the leader's and the other members are silent for 250 ms. That took 10 s of silence before.
