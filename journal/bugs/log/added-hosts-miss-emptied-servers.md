# Emptied servers served until most of their first hosts were heard

**Found by** a model, in the simulator and on real processes.

**How it showed.** Every server was emptied while half of the hosts were down, or while only later hosts were up. Old names could be created again.

**Cause.** Hosts that remembered the old data had to be most of the map, and an emptied server has only the map of `hopmail init`.

**Fix.** They need only outnumber the other hosts that depots hear. A host that the map lacks is sent to the first depot, which counts it unless it is revoked.
A new leader lets callers wait for 2.5 s before it refuses them, since it may not have every count yet.

**Test.** `WitnessTest.serversThatWereAllEmptiedCreateNoNameAgainBeforeMostHostsAreHeard`, which was an expected failure, and the script of this name.

**Cost.** One more count in each announcement, at level 7. A stolen host key can have callers refused, but only while no other host is heard at all.

**What is left.** With no host heard, a server whose whole folder is as `hopmail init` made it cannot tell this from a first start.
A mark of its founding outside the data folder would help where only the data is lost. That has not been tried.
