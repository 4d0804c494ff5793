# A topic that became compacted was no gap

**Found by** a model tester of 0.8.0, as a lead.

**How it showed.** A running Kafka bridge said nothing when its topic became compacted.

**Cause.** It read the topic's settings only as a session began, and then only warned.

**Fix.** It reads them every 5 s, and writes a `gap` when compaction begins.

**Test.** The script.

**Cost.** One request for each topic every 5 s.
