# After a home had lost commits, no later backup could be restored

**Found by** a model, as tester of the fixes.

**How it showed.** Two of a home's three servers lost their disks, and the third had missed a retirement. The cluster served again. A later backup of every server was refused with every option, and all groups stayed held.
Twin, which the tester suspected and the simulator showed: a home that went back without a restore could not reach agents that had moved since.

**Cause.** [An earlier fix](restored-home-loses-moved-agent.md) made a depot keep the home's position at each burial, and the step refused a home from before it. The lost log's position stayed for good.
That fix also reported agents again only when the home's term leapt, which it does only in a restore.

**Fix.** If the depot has gone back too, that position is a gap, which `--accept-loss` passes. It stays a conflict if the depot has not, and then a backup of every server is the way out.
Lowering the position once the depot hears the home again was considered and not built: a backup from before that moment could still never be restored.
For the twin, a depot reports a home's agents again whenever that home has a new leader. An announcement carries the leader's boot, since a term can be used twice.

**Test.** `RestoredHomeTest.aBackupOfEveryServerIsRestoredThoughTheHomeHadLostARetirement` and `theyHearItAlsoIfTheyWentBackWithoutAHold`, which failed first.

**Cost.** `--accept-loss` [passes uneven copies of every server](../../undetectable-rollbacks.md#a-home-from-before-a-retirement) that it had refused. A good backup needs that option until the home's log has passed the lost one.
Each new leader of a home gets a report for each of its agents, at the pace of a depot's new leader, and logs only those that are news. Speed was not measured.
