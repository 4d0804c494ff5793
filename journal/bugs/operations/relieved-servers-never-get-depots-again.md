# A server that lost its last depot never got another

**Found by.** A model, as tester of 0.7.0.

**How it showed.** Five minutes of slow spells left the depots of 18 servers on nine, for good.

**Cause.** The planner took a server with no group for a spare, and one with no depot for a server of homes.

**Fix.** A server is for depots once it has been given one. A group's founders show that, and a group remembers its `former` members where nothing else does. Among equals, the server with fewest depots gets the next.

**Test.** `faults/operations/relieved-servers-never-get-depots-again`, and `MemberMovesTest.aServerThatHasLostItsDepotsIsStillForDepots`.

**Cost.** Before level 9 only founders are remembered. An emptied server waits for the next move or new district.
