# Replies that had been read filled a small server for good

**Found by** a model, as tester of the fixes to memory.

**How it showed.** On servers of 512 MiB, 164 clients each kept a lane and read one reply of 750 KB. Their agent stopped, and so did a neighbour. No alert named the replies.

**Cause.** Lanes [keep their last replies](only-reply-is-forgotten.md) up to 192 MiB for an agent, which is past where memory is short there. Only a later reply freed one, and none could commit.

**Fix.** A leader notes each reply of 16 KiB or more that it gives. While less than an eighth of the budget is spare, it has those forgotten that it last gave 10 s ago or more, oldest first (`GivenReplies`). A reply that
nobody has been given stays. The `memory` alert says when an agent is mostly replies, and that closing its lanes frees them.

**Test.** `EdgeOfMemoryTest.repliesThatWereGivenMakeWayAndOthersStay` and `theAlertSaysWhenRepliesFillMemory`.

**Cost.** When memory is nearly short, a client that asks again after 10 s may get `TOO_OLD`. A new record. The notes are in the leader's memory alone, so replies that an earlier leader or depot gave stay, as do smaller ones.
If those fill memory, an operator must close lanes. Not measured.
