# A client's message that called System.exit could not be seen or skipped

**Found by.** A model, as tester of the core.

**How it showed.** The agent was paused, but `inspect` showed no failure and `skip` refused. `retry` said that it had not failed, and a second host ended.

**Cause.** A client's message may run before it is saved, under another number. Other failures are tried again under the saved number, but this one pauses at once.

**Fix.** The depot renames the input as it applies that failure.

**Test.** `BlameTest.aClientsMessageThatCallsExitCanBeSkippedThoughItRanBeforeItWasSaved`.

**Cost.** None.
