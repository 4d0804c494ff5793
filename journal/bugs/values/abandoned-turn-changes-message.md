# An abandoned run changed its message

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** A handler took 1 off the first byte of its message, in place, and then asked for hosts. Its host had yet to fetch the list, so it
ran again. 10 was sent and 8 committed. The same happened after `OutboxFullException`.

**Cause.** `LiveTurn` handed out the array of the queued entry, and an abandoned step is queued again as it is. Timers, returned mail and readings
went the same way.

**Fix.** Each run gets its own copy of its input's bytes (`Copies`). Making `Payload.bytes()` copy would also have done, but servers call it several
times for each message.

**Test.** `OwnBytesTest.anAbandonedRunLeavesNoTraceInItsInput`, for all four kinds of input. The timer's case passed
before the fix, because an abandoned timer reloads its agent.

**Cost.** One copy of each input's bytes for each turn. Not measured.
