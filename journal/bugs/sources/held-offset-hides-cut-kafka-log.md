# An offset that was held back hid a cut of Kafka's log

**Found by** a model, as tester.

**How it showed.** One agent's records waited, so the committed offset stayed at 0 while the bridge read to 100. Kafka came back with 50, and the next run reported nothing.

**Cause.** It checked its note of how far it had read only to vouch for a replay. It also dropped the note if the partition was down, or if Kafka had lost the note's leader epoch.

**Fix.** A cut below that note is a `gap`, and those offsets count as reused. So is a lost epoch. A partition with a note starts only once its leader has answered, and the others do not wait for it.

**Test.** `KafkaStartTest.anOffsetThatIsHeldBack…`, and `held-offset-hides-cut-kafka-log`.

**Cost.** A cut may be reported twice. The note is in `FILE.state`, so a bridge on another machine lacks it, and misses the cut: `kafka-bridge-elsewhere-misses-a-cut` is expected to fail. No fix for that was tried.
