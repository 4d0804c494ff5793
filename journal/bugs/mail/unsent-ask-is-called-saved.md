# An ask that was never sent was called saved

**Found by.** A model tester of 0.5.0.

**How it showed.** An agent retired while its client heard nothing. Asks beyond the window of 256 failed with `TOO_OLD`, which means saved.

**Cause.** `LaneWriter` gave one call's failure to every message that waited.

**Fix.** A refused message never gets one of the four codes that mean saved. It gets `OUT_OF_ORDER`, with the cause in its text.

**Test.** `TrueAnswersTest.anAskThatWasNeverSentIsNotCalledSaved`.

**Cost.** None.
