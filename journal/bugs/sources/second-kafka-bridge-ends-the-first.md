# A second Kafka bridge ended the first

**Found by** a model, testing 0.5.0.

**How it showed.** With `group.protocol=consumer`: "No current assignment for partition".

**Cause.** A revoked partition was still in `assignment()`, and was taken for a new one.

**Fix.** New partitions come only from the rebalance listener.

**Test.** Only the fault script.

**Cost.** None.
