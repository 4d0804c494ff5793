# A `Sender` said `SAVED` for mail that was never applied

**Found by.** A model, as tester of the clients.

**How it showed.** A caller bounded its futures with `orTimeout`. After an outage, 19 of 10,791 acknowledged messages were missing, and 22 of 36 lanes were fenced with no rival.

**Cause.** `LaneWriter` read the caller's future as its own state. It dropped a message that the caller had completed, and so never cancelled its call. Each such call later failed and started another opening, and a late answer to one of those set the lane's number back.

**Fix.** Each message has a private status, and the writer never reads a future. Every other call hands out a copy, so a cancelled future does not skip its work. With no orphaned calls, only one opening is ever under way.

**Test.** `SenderTest.aCallerThatGivesUpOnItsFuturesChangesNoReceipt`. In a quarter of the simulator's seeds, callers cancel futures at random.

**Cost.** One more future for each call that is not a send. Not measured.
