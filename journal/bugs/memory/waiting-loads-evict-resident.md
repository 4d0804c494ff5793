# Loads that waited made a host give up an agent whose turn fitted

**Found by** a model, as tester of [the wait for the turns' room](busy-host-turns-visitor-away.md), with which it came.

**How it showed.** Four agents on a host of 256 MiB thought for 6 s and then wrote 12 MiB each. Meanwhile eight agents of 10 MiB hopped there. One of the four got a `no-room` alert.

**Cause.** Each waiting copy reserved twice its size, and `TurnRoom` took that for agents when it judged whether a turn could fit alone.

**Fix.** A waiting copy [reserves nothing](waiting-loads-end-host.md), and "alone" is judged without the loads under way.

**Test.** `TurnRoomTest.visitorsThatWaitForATurnDoNotDriveItsAgentAway`. Its first forms were wrong: in one the turn did not fit beside the visitors at all, and another passed without the fix, since it
looked only at where the agent was in the end.

**Cost.** That of its twin.
