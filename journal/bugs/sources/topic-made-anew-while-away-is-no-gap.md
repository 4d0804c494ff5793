# A topic that was made anew while the bridge was stopped gave no gap

**Found by** a model, testing 0.5.0.

**How it showed.** 15 of 25 records came.

**Cause.** The old id was only in memory and in the group's offsets.

**Fix.** The bridge notes each topic's id in `FILE.state`. An offset of another topic is a gap too.

**Test.** `KafkaBridgeTest.topicsThatGo…`

**Cost.** None.
