# An invalid record let the next pass an unsettled one

**Found by** a model, testing 0.5.0.

**How it showed.** Over HTTP, a good record that had been overtaken was then `number-reused`.

**Cause.** The invalid record had the request's `after`, and was never sent.

**Fix.** Each record waits for the highest `after` of its agent so far in the request.

**Test.** `ApiTest.aSourceCreatesItsAgent…`

**Cost.** None.
