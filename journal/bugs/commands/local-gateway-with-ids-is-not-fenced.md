# A local gateway acted after its command was refused

**Found by** a model, as tester with its own record of requests.

**How it showed.** As [frozen-host-acts-with-ids](frozen-host-acts-with-ids.md), though the operator had waited out the minute that the manual named.

**Cause.** That of [k1-frozen-host-acts-after-resolve](k1-frozen-host-acts-after-resolve.md).

**Fix.** The same. The script took a refused resolve for a broken run. It now accepts a 409 that names the frozen host, and judges the outcome as
before.

**Test.** `CommandDoubtTest.notActedIsRefusedUntilTheHostHasEndedItsAttempt`.

**Cost.** No more.
