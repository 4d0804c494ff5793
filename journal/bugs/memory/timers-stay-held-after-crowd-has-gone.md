# Timers stayed held after the crowd that shrank their share had gone

**Found by** a model, as tester under stress.

**How it showed.** While 300 agents had mail waiting, another sent 200 KiB to a name that its timer was to create. The
others' mail was delivered, and 70 s later the timer was still held.

**Cause.** `SenderShares` judged an agent only when its own waiting mail changed, and never when its share grew.

**Fix.** Held agents are on a list, and 512 of them are judged again at each tick.

**Test.** `WaitsEndTest.heldTimersFireOnceTheCrowdThatShrankTheirShareHasGone`.

**Cost.** That review, while any agent is held. Not measured.
