# A new boot's record passed an unsettled one

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A record was left unsettled, and its device restarted. The new boot's "close" was saved ahead of the old boot's "open".

**Cause.** `SourceWriter` looked for owed records only within one boot.

**Fix.** A writer ranks boots as they are handed in, and a record waits for any owed record of an earlier rank. The Python client already refused all later records.

**Test.** `SourceEpochsTest.aNewBootWaitsForAnEarlierBootsUnsettledRecord`.

**Cost.** A reader that is not `retrying` must send the old boot's record again or call `giveUp`, as it must within a boot.
