# A host took a wrong time from two answers that disagreed

## What was seen

`VerifyCommandTest.timersSetOnAHostWhoseClockRanAheadFireWithNoHelp` failed now and then: a timer of at most three seconds was still pending after four minutes.
In that run host-1's clock jumped 3,091 s ahead and server-2's 2,701 s, at the same moment, and the agent was on host-1. The run's evidence was not kept,
so the link to this cause is inferred.

## Cause

After a jump a host asks all members again. Any majority of answers counted, even one right clock and one wrong one. Those bound the time only
to the 45 minutes between them, and the host took the end that was nearest its own clock. Turns ran on that time until the third answer came.

## Fix

Answers decide only when a majority of the members agree, or when all have answered. Otherwise the host waits two seconds, and then needs one member that matches its own clock,
as it does when it reaches only its leader. That wait now starts again at each jump.

The cost is a pause of two seconds when a server's clock jumps while another server is down. A host and a server that jump by the same amount, while
another server stays silent, still outvote the one that is right.

`WrongClockTest.aHostAndAServerJumpTogether` failed in four of its five cases before the fix.
