# An agent that had arrived heard `DIVERTED`

**Found by** a model, as tester of the record of requests.

**How it showed.** Its host was killed while its arrival was committing, and it heard `HOPPED` and then `DIVERTED`.

**Cause.** The leader chose the cause from applied state, with the arrival's turn still ahead in the log.

**Fix.** From format 4 the departure becomes a diversion as it is applied, if the arrival is still unhandled.

**Test.** `ArrivalCauseTest`.

**Cost.** A rule of format 4.
