# A frozen host made a gateway that stores ids act twice

**Found by** a model, as tester of commands and devices.

**How it showed.** A host froze between two attempts at a command with no deadline. After `resolve --not-acted` it woke and sent the attempt that
waited in its socket, and the agent's new command acted too.

**Cause.** That of [k1-frozen-host-acts-after-resolve](k1-frozen-host-acts-after-resolve.md). A local gateway never sees the higher incarnation, since
the agent is at another host.

**Fix.** The same. It rests on no deadline.

**Test.** `CommandDoubtTest.notActedIsRefusedUntilTheHostHasEndedItsAttempt` and `aHostThatWakesStartsNoAttemptThatWaitedInItsSocket`.

**Cost.** No more.
