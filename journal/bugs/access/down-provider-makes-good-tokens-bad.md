# A provider's outage made good tokens bad

**Found by.** A model tester of 0.7.0.

**How it showed.** A sound token got 401 while the provider was down.

**Cause.** The limit on fetches of keys was taken for a bad signature.

**Fix.** `KnownProvider` says that a key is missing only if the latest fetch succeeded. Otherwise the answer is 503.

**Test.** `faults/access/down-provider-makes-good-tokens-bad`.

**Cost.** In an outage, a token with an unknown key gets 503 even if it is forged.
