# A field in a template exhausted the bridge

**Found by** a model tester of 0.7.0, with the fault script of this name, which is its test.

**How it showed.** With `--agent 'f-{feeder}'`, 12,000 records of 7 kB for a stuck agent ran the Kafka bridge out of heap at every start.

**Cause.** Each waiting record kept its parsed JSON, and only its bytes were counted.

**Fix.** Either bridge drops the parsed form once the templates are filled.

**Cost.** None.
