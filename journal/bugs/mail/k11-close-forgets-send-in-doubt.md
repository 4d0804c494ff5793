# A closed lane forgot its number

**Found by.** A model, as tester of the leads that others had left. It was a known issue.

**How it showed.** A caller with a send in doubt deleted its lane, opened it again, read `next: 1`, and sent the message a second time.

**Cause.** A sender's own close dropped the lane whole. Only an operator's kept the number.

**Fix.** `closeLane` and `DELETE` keep it. A `Sender` does so once it has given an `UNKNOWN` receipt, and the CLI forgets the lanes that it made for one run. An agent keeps the numbers of each client's last 4,096 closed lanes: without a bound, a client that uses a new name for each request would grow the agent for ever, and no bounded record can tell a forgotten name from a new one. So a doubt must be settled before that client closes 4,096 more lanes to that agent.

**Test.** `SenderTest.aClosedLaneGoesOnFromItsLastNumber` and the two after it. The racing callers of `hopmail verify` and the judge of `faults/record-check` expected 1 after a close. They now check the number against what was applied, as for any opening.

**Cost.** A program that closes a lane and then assumes number 1 is refused, and must read `next`. Each kept number travels with its agent. `Close` has one more component in format 4.
