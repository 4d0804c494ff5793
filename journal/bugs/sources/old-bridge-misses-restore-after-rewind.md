# A Kafka bridge of 0.5.0 missed a restore after a newer one had rewound

**Found by** a model, testing the fix of `second-rewind-is-ignored`, which caused it.

**How it showed.** 50 of 150 records were lost with no word, though the old bridge had `--rewind-to start`.

**Cause.** The new bridge added words to an offset's note. The old one took that note for an operator's, and checked no era.

**Fix.** Notes keep 0.5.0's form. The new facts are joined to the topic's id, so the old bridge replays the topic from its start.

**Test.** `KafkaStartTest.theLastReleaseTakesNoNoteForAnOperators`

**Cost.** That replay. For a topic that gained its id in an upgrade of Kafka, a rewind is done at each start that asks for it, and a restart forgets which offsets Kafka has used twice.
