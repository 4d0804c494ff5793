# The advice for replays led to a false `number-reused`

**Found by** a model, testing the changelog's advice.

**How it showed.** 40 records were saved with no time and replayed with one. Each was answered as never had.

**Cause.** The changelog said to give old records their times. A record's time is part of it, so that makes it another record.

**Fix.** The advice is now to replay such records together and unchanged, as `python-replay-is-dead-letters` does, and to give times to new ones. No code changed.

**Test.** `faults/sources/replay-given-times-is-called-reuse`, which looks for the advice.

**Cost.** None.
