# Slow spells heaped depots on some servers

**Found by.** A model of the planner's rounds, with 200 servers of which a fifth at a time were starved, slow or cold.

**How it showed.** Each server began with two or three depots. After an hour and then a calm, 27 had four to six.

**Cause.** Each copy went to the best server of its moment, mostly an idle one. Nothing moved a follower for the sake of evenness.

**Fix.** When nothing else is to be done, a server with more than its share gives a follower to one with at least two fewer. That waits for ten minutes after the last change of servers and of that depot's lead.

**Test.** `RandomSurveysTest.slowSpellsLeaveTheDepotsOf200Servers…`, which failed before. It models the planner alone.

| Run | Copies | Most depots on a server, before and after |
|---|---|---|
| An hour, without the fix | 1,294 | 3, 6 |
| An hour | 1,530 | 3, 3 |
| A day (`-Dhours=24`) | 34,379 | 3, 4. One server has four, so that run **fails** the test. The cause is not traced |

`SlowSpellsTest` has the whole simulator, with mail and a backup every two minutes. It ran without this fix, and with 20 calm minutes at the end:

| Servers, minutes, seed | Spells, copies | Result |
|---|---|---|
| 18, 30, 1 | 39, 56 | Passed |
| 30, 20, 2 | 76, 106 | Every move and backup ended, and no server led two depots. It **failed**, since one server ended with no depot |

A day of 200 servers would take the whole simulator about a week.

**Cost.** A sixth more copies in the hour's run, all in calm.
