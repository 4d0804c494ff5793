# A restarted counter's messages left no dead letter if they had waited on disk

**Found by** a model, testing the bridges.

**How it showed.** Five new messages under old positions were acknowledged and only logged.

**Cause.** Every record from disk counted as one that an earlier run might have sent.

**Fix.** Only those do that rise, in the first file that an earlier run left for their agent.

**Test.** `SidingsTest.aNewRecordStaysNewOnDisk`, and the script of this name.

**Cost.** A lost answer can make a needless `repeated` letter, as it can for a record in memory.
