# An upgrade of Kafka doubled every record

**Found by** a model, testing 0.5.0.

**How it showed.** A topic gained its id, and 205 of 105 records were applied.

**Cause.** The zero id was taken for a real one, so the topic then seemed new.

**Fix.** A topic with no id is refused. An offset that 0.5.0 stored under the zero id keeps its source's name.

**Test.** `KafkaStartTest.aTopicThatGainsAnId…`. Only the fault script shows the refusal.

**Cost.** The bridge needs Kafka 2.8.
