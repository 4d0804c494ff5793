# Replaying a skipped record marked its source as restarted

**Found by** a model, testing 0.5.0.

**How it showed.** 27 of 51 applied records were then `too-old` in each replay, with advice that would have doubled them.

**Cause.** Any position that the agent lacked counted as a restart.

**Fix.** Only other content under a kept position does, or a time later than all. Receipts no longer advise `--forget`.

**Test.** `SourceReceiptsTest.aSkippedRecordSpoilsNoOther`

**Cost.** Level 7.
