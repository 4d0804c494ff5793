# A send that was answered `not-saved` was applied

**Found by.** A model, as tester of the clients.

**How it showed.** With a full mailbox that drained, and a line between two servers stalled for 3 s, 8 of 8 refused requests were applied.

**Cause.** A leader keeps what it sends to a peer that it has not heard from, and sends it again when that peer announces itself. So a depot refused one copy and saved the other, while the client had counted one.

**Fix.** `Frame.mayBeCopied` is false for a forwarded message or order, and for a relayed refusal, which a client would have counted twice. Only the caller repeats those.

**Test.** `SenderTest.aServerThatFindsItsPeerAgainDoesNotRepeatARefusedMessage`.

**Cost.** Just after a change of leader, such a call waits for its client's repeat, 125 ms or more. Not measured.
