# A retry passed on another turn

**Found by.** A model, as tester of the core.

**How it showed.** An agent was paused on a timer, and a waiting message failed once and then passed. `hopmail retry` said that the turn had passed, though the timer had not run.

**Cause.** A retry knew its turn only as the agent's last failure, which another input's failure, or a host's death, overwrites.

**Fix.** `Health.awaited` holds the retried input until it has passed or is gone.

**Test.** `RetryOfTimerTest.otherMailThatFailsOnceAndThenPassesIsNotTakenForIt`.

**Cost.** One more component of an ailing agent's health, in format 4.
