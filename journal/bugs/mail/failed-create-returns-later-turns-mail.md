# A failed creation returned a later turn's mail

**Found by** a model, as tester of mail.

**How it showed.** Up to 73 of 100 messages from the turn after a failed creation came back with it.

**Cause.** Letters with the same time were taken to be of one turn, but that is the time of the whole log entry.

**Fix.** A creation records the last number that its turn gave out (`Spawn.turnEnd`). One that 0.3.0 left in an outbox still goes by the time.

**Test.** `CreationTest.aFailedCreationTakesOnlyItsOwnTurnsMailWithIt`.

**Cost.** One number in each creation, in format 4.
