# A few full mailboxes held up a broadcast's other receivers

**Found by.** Reading. The manual of 0.5.0 stated it.

**Cause.** A courier has a 64th of a sender's share of waiting mail, so that it crowds nobody out of a channel. Letters that waited for a full mailbox
counted against that too, though they are in no channel's queue. Eight of the largest stopped its timer.

**Fix.** For such letters a courier has a whole share, up to 8 MiB: some 500 of the largest, or tens of thousands of small ones.
Past that it still waits. With no limit, a depot that is short of memory would make its couriers' depots short too.

**Test.** `BroadcastTest.fullMailboxesHoldUpNoOtherReceiver`.

**Cost.** A courier may keep as much waiting mail as any other agent.
