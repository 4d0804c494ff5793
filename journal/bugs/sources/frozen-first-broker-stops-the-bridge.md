# One silent Kafka broker of three stopped a bridge

**Found by.** A model, as tester.

**How it showed.** The one broker in `--broker` was frozen, and Kafka failed over. In 2 of 14 freezes the bridge delivered nothing more.

**Cause.** If its question about the topics went to that broker, it timed out, and the bridge dropped its clients. The new ones knew only the silent address.

**Fix.** `KafkaBrokers` keeps the addresses of the topics' live replicas from the latest answer, which comes at least every 5 s. New clients begin with those and the given ones.

**Test.** `KafkaClientsTest.newClientsKnowTheBrokersThatTheOldOnesHeardOf`. It was also tried on three real brokers: all were frozen until the bridge had dropped its clients, and all but the given one thawed.
Without the fix nothing came in 150 s, and with it every record did. That takes four minutes, so no script is kept.

**Cost.** A new client may still try the silent broker first, and lose a timeout. The addresses are only in memory, so a bridge that starts while all its given brokers are away fails as before.
