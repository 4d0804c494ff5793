# A Modbus command that waited for the line expired 20 s late

**Found by.** A model, as tester of clients and connectors.

**How it showed.** Behind four requests to a silent unit, a command with a deadline of 1 s ended only when its turn came.

**Cause.** The deadline was looked at only just before the write.

**Fix.** A timer ends it as not sent. One flag lets either the timer or the write go ahead, never both.

**Test.** `ModbusAnswersTest.aCommandThatWaitsForTheLineEndsAtItsDeadline`.

**Cost.** A timer for each request.
