# A drain of a stopped host was not audited

**Found by** a model, as tester of operations.

**How it showed.** The drain outlasted the host's restart, and the trail showed only the host's own.

**Cause.** Only hosts whose flag changed were audited.

**Fix.** A drain that takes over a host's own is audited too.

**Test.** `RosterOrdersTest.anOperatorsDrainOfAHostThatIsShutDownIsAudited`.

**Cost.** None.
