# An interrogation hid a repeat from a restart

**Found by** a model, testing 0.7.0.

**How it showed.** After 5,000 interrogated values and a restart, a repeated trip acted again.

**Cause.** A start read back only 4,096 records, and the digests were saved only when a segment was deleted.

**Fix.** The head is saved every few segments and says which records it covers. A start reads all the rest.

**Test.** `faults/sources/interrogation-hides-a-repeat-from-a-restart`

**Cost.** One more small synced write for about each 128 KiB.
