# A retired agent's home said that a handled event had never acted

**Found by** a model, as tester.

**How it showed.** An agent handled a trip from one host and retired. The relay repeated it to its standby, which was answered `retired`.

**Cause.** The home looked only at the caller's own mark, where a depot also looks at other hosts' namesakes.

**Fix.** The home applies the depot's rule.

**Test.** `RetiredAnswersTest`, and the script.

**Cost.** If over 16 other hosts reported under that device's name, every later event for the retired agent is `too-old`, since the home reads no more of them.
