# A restore's gap kept a host from draining

**Found by** a model tester of 0.8.0.

**How it showed.** After a restore, a host that had once given a device away could not be drained or removed, and had a `source-waits` alert for good.

**Cause.** Each of its queues got a restore's gap, which was refused for ever and counted as a backlog.

**Fix.** If such a gap is refused and no event waits behind it, the queue puts it off. It is sent again before the next event, in each session, and after pauses that grow from 20 s to an hour. The marker keeps that through a restart.

**Test.** `SpoolTest.aRestoresGapForADeviceThatHasGoneKeepsNoHostAndRaisesNoAlert`, and the test after it.

**Cost.** A silent device that is assigned again gives its gap that much later. Each try is a small write.

**Still open.** The tester's script, `restore-blocks-drain`, failed on real processes with this fix in place. It restores within seconds of the device's move, so the segment with the last three events is still there. The new era sends those again, and they are denied for good. No fix was tried for that.
