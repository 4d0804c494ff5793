# A lane's only reply was forgotten before it was read

**Found by.** A model, as tester of the fixes to memory.

**How it showed.** Eighty clients each asked one question with a reply of 750 KB, and 18 got `too-old`. 0.3.0 answered all.

**Cause.** [The bound on replies](kept-replies-stop-agent.md) spared only the agent's newest.

**Fix.** Past 64 MiB only a lane's earlier replies go. Its last goes only past 192 MiB, near where the agent would stop.

**Test.** `LaneSharingTest.eachLaneKeepsItsLastReplyUntilTheyWouldStopTheirAgent`.

**Cost.** An agent's lanes may hold 192 MiB. Replies past 128 MiB do not count toward its limit.
