# A second use of a topic lost records

**Found by** a model tester of 0.7.0, with the fault script of this name and `second-use-of-mqtt-topics-loses-messages`.

**How it showed.** Two bridges read one topic, each with its own group and its own `--agent`, as the recipe said. The agents got 1,001 of 2,000 records. 680 were answered `duplicate`, and left no dead letter.

**Cause.** A source's name has the client and the topic, but nothing of the use. So both bridges shared one mark in each agent, and whichever lagged found its positions passed.

**Fix.** The roster has a note for each use of a name and a topic (`bridges/Uses`). A bridge with other templates is refused if its agents' names and its topics can meet a noted use's.

The group could have gone into the name, but a renamed group would then deliver everything again. Refusing every second use would have stopped those that feed different kinds of agent, which lose nothing.

**Test.** `UsesTest`.

**Cost.** A few calls of the roster at each start. Two uses that could meet, and never do, need `--take-over` once.

**Holes in the first fix.** A second model tester found three, with `take-over-lets-two-uses-meet`, `replaced-use-comes-back-unchecked` and `topic-made-anew-has-no-known-use`.
A `--take-over` now excuses only the uses that it names, a replaced use's note is ended, and a Kafka bridge notes each new id of its topic.
