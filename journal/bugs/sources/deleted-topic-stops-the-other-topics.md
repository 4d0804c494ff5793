# Deleting one topic stopped a bridge's others

**Found by** a model, testing 0.5.0.

**How it showed.** 10 of 20 records came.

**Cause.** All topics were described at once.

**Fix.** Each is described by itself. One that is gone is a gap, and is read again if it returns.

**Test.** `KafkaBridgeTest.topicsThatGo…`

**Cost.** An idle bridge asks every 5 s.
