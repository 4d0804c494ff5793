# A parked agent that was paused or retiring was not listed as parked

**Found by.** A model, as tester of the record of requests under faults.

**How it showed.** Its host could not be removed, and the list that the refusal named was empty.

**Cause.** An agent shows one phase, and the filter compared only that.

**Fix.** The filter `parked` matches every parked agent. The phase that it shows is as before.

**Test.** `ListingTest.aParkedAgentIsListedAsSuchThoughItIsPaused`.

**Cost.** None.
