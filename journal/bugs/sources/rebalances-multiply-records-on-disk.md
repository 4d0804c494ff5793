# A broker's repeats went to disk again

**Found by** a model, testing the bridges.

**How it showed.** Each rebalance of Kafka added a copy of a stuck agent's records, until 1 GiB stopped the partition. After a restart of an MQTT broker, each file of repeats cost its agent 5 s (`repeats-on-disk-stall-their-agent`).

**Cause.** The bridge did not ask whether it had a record on disk already.

**Fix.** It leaves out a repeat whose digest is among the latest 131,072, or that Kafka vouches for and whose position the disk has passed. Such a repeat still holds its offset back.

**Test.** `SidingsTest.aBrokersRepeatIsNotKeptTwice` and `butItHoldsItsOffsetBack`

**Cost.** About 12 MB of heap for the digests, and a position for each stuck agent's sources.
