# Deleted dead letters were no gap

**Found by** reading (K11), and shown by a model tester of 0.7.0 with the fault script of this name.

**How it showed.** The file of dead letters was deleted beside its folder. The bridge took it for rotated, and said nothing.

**Cause.** Nothing noted which file had the letters. An offset also names only eight folders, so an older copy of a ninth went unseen.

**Fix.** Either bridge notes a digest of how the file begins. If neither the file nor another in its folder begins so, that is a `gap`. An inode would have changed when both move to another disk, and with `copytruncate`. A Kafka bridge whose folder a full offset does not name reports a `gap` too.

**Test.** `KafkaLettersTest.aFileThatIsGoneIsOneGapAndARenamedOneIsNone` and `aFolderThatTheOffsetsNoLongerNameIsOneGap`.

**Cost.** One `stat` for each batch. A rotation that compresses at once reports one false gap.
