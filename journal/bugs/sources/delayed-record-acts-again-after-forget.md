# A late copy acted again after `--forget`

**Found by** a model, testing 0.5.0.

**How it showed.** A delayed request was saved a second time.

**Cause.** The order erased the mark.

**Fix.** The mark keeps the latest time that it has seen, and takes only later records. If there is none the order is refused. `--accept-repeats` erases it. Sealing the name was rejected, since the order is for a device that goes on under it.

**Test.** `SourceReceiptsTest.aLateCopy…` and `aSourceWithoutTimes…`

**Cost.** Level 7. A forgotten source counts toward the agent's limit, and takes no record without a time.
