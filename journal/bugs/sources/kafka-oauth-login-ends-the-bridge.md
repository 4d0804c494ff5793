# The Kafka bridge could not sign in with OAuth

**Found by** a model, testing 0.5.0.

**How it showed.** "Failed to create new NetworkClient".

**Cause.** Kafka's client needs Jackson 2 for it, and does not declare that.

**Fix.** It is shipped, and errors name their root cause.

**Test.** `KafkaStartTest.theClientCanRead…`

**Cost.** Two more jars.
