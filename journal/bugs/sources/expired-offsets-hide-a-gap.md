# Expired offsets hid a gap

**Found by** a model, testing 0.5.0.

**How it showed.** 15 of 25 records came.

**Cause.** No offset was taken for a first start.

**Fix.** With no offset, an oldest record above 0 is a gap.

**Test.** `KafkaStartTest.deletedRecordsAreAGap…`

**Cost.** A first start on an old topic gives a gap too.
