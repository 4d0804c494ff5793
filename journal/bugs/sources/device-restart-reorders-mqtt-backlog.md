# A restarted device's events passed its old ones

**Found by** a model, testing 0.5.0.

**How it showed.** With `--source '{topic}/{boot}'`, five new events were applied ahead of hundreds of old ones.

**Cause.** Each source has its own queue.

**Fix.** A topic's first record under another name waits until its agent has settled all before it (`SourceOrder`). That holds for a Kafka topic that is made anew too.

**Test.** `BridgeTest.aPublishersNewName…`

**Cost.** One round trip for each new name on a busy topic.
