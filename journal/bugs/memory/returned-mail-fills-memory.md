# Returned mail passed every cap, and then waited behind the order that needed its memory

**Found by** a model, as tester following up the others' leads.

**How it showed.** An agent sent 1 MB to a retired agent for each of 256 orders. Its mailbox reached 162 MiB. Then
either a server ran out of heap, or the next order waited for memory for ever, with the returns behind it.

**Cause.** Mail that comes back leaves the capped outbox, and counts as no bytes in the mailbox and in the host's window.

**Fix.** The count in the mailbox decides logged records, so it stays. The leader keeps a second one, of returned mail.
At 32 MiB, a turn on a message or a timer that would send more is held, and the agent is loaded again with its notices
first. So is an agent whose message waits for memory while it has any returned mail. A host's window counts it too.

**Test.** `WaitsEndTest.returnedMailDoesNotPileUpBehindTheOrdersThatCauseIt` and
`returnedMailPassesAnOrderThatWaitsForItsMemory`. A third checks that returned mail never passes the message that created
its agent.

**Cost.** A reload for each 32 MiB that comes back. Finding a notice walks the messages ahead of it. No format changes.
Not measured.
