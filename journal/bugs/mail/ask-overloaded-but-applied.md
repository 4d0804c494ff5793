# An `ask` that was applied failed as a refusal does

**Found by.** A model, as tester of the clients.

**How it showed.** 52 of 112 asks that failed with `OVERLOADED` in an outage had been applied.

**Cause.** When a reopening failed, every numbered ask got the opening's code, and an exception has no status.

**Fix.** An ask whose message is or may be saved fails with `TIMEOUT`, and has the cause in its text. Only `CONFLICT`, `SKIPPED` and `TOO_OLD`, which no refusal of an ask uses, pass through for a saved one.

**Test.** `SenderTest.anAskThatWasAppliedNeverFailsAsARefusalDoes`. The simulator now checks that an ask which fails with a refusal's code is never applied.

**Cost.** A caller sees `TIMEOUT` where it saw `FENCED` or `RETIRED` for such an ask.
