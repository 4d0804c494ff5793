# `read` never ended on an agent that hopped often

**Found by.** A model, as tester of the clients.

**How it showed.** 10 of 10 reads timed out on an agent with ten hops a second and under a second of mail.

**Cause.** Each depot set the read a new goal, from the mailbox as it was then.

**Fix.** A read that follows its agent carries how much mail is still ahead of it, and of a call's copies the one with the nearest goal stays.

**Test.** `ShortStayTest.aReadEndsThoughItsAgentNeverStaysToEmptyItsMailbox`. Its first draft passed without the fix, since handlers that take no time empty the mailbox in one stay.

**Cost.** None known.
