# Other mail passed a creating message that stayed behind its creator's

**Found by.** Reading. It was a known exception to the promise, and both checkers had been eased for it.

**How it showed.** An agent wrote to a name and then created it. A client's message was handled before both.

**Cause.** Such a message cannot go in the agent's parcel, since it would pass its creator's earlier mail. The agent landed empty and took anyone's.

**Fix.** From level 7 the agent carries the number that it waits for, in `FirstMessage`. Other senders are refused as by a full mailbox, and their
requests for room stay unanswered, so that they do not poll. The wait ends when that number is saved, [even by a recall](recalled-creation-makes-its-agent.md), or the agent retires.
A salvage ends it too, since the creator's log may be of another moment. That last case has no test.

**Test.** `FirstMessageTest.aStrangersMailDoesNotPassOneThatIsBehindItsCreatorsEarlierMail`, and the three after it.

**Cost.** Two fields at level 7. If the creator's depot stops just after the birth, the new agent's other senders wait for it.
