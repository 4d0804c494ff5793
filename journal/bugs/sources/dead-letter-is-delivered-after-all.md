# A dead letter was delivered after all

**Found by** a model, testing 0.5.0.

**How it showed.** Five `unknown-agent` records took effect in a rewind.

**Cause.** Nothing remembered that they had been skipped.

**Fix.** The bridge reads its own file at the start, and skips them again. Another bridge cannot know, so each dead letter now says whether it `acted`: `never` or `maybe`.

**Test.** `KafkaBridgeTest.anEarlierRewind…`

**Cost.** The file is read at each start.
