# A refused retry of many agents retried some

**Found by.** A model tester of 0.7.0.

**How it showed.** `POST /v1/retry` got a bare 403, and a device got its command.

**Cause.** All retries start at once, and one denial was thrown for the page.

**Fix.** `denied` is one more outcome for an agent. The request is refused only if every agent was denied. The command line and the console say what was done if a later page fails.

**Test.** `faults/access/refused-retry-retries-agents`.

**Cost.** One more value of `outcome`.
