# The last group never reached a new size

**Found by** the simulator, with seed 175 at `92f42949`.

**How it showed.** Groups were to go from six members to four. Seven of eight had four, and one depot stayed at six for good, with every server up.

**Cause.** Groups of four need four regions, and the fourth had one server. Once that held twice the others' average, it was given no more members, so the depot had no safe placement. That was worked out from the run's last map.

**Fix.** That bound gives way when a group cannot change its size otherwise, as it already did for growth.

**Test.** `ReshaperTest.unlessGroupsCannotReachTheirSizeWithoutIt`.
