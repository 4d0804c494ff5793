# The simulator audited a member that had stopped

**Found by** the simulator, with seed 30 at `5322e5fb`.

**How it showed.** After several changes of leader, a sender's queue of 12 letters was on none of its leader's lists.

**Cause.** No mail was forgotten. The seed had damaged a spill file, and a new leader read the damaged run just as it adopted that queue. Its fuse stopped it there, as it should, and the audit ran before its server had rebuilt it.
A replay that printed each `SpillDamage` showed one inside `OutboxSender.adopt`, and that the queue had never been on a list.

**Fix.** Since `11563374` the audit passes over a server that is rebuilding.
