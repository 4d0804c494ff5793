# A hopping agent had several `rejected` alerts

**Found by** a model that tested an earlier build.

**How it showed.** Each district in which it had rejected mail raised one, with its own count.

**Cause.** Status listed each depot's alerts as they came.

**Fix.** Status sums them into one. It reads the counts from their texts, so no format changes and servers of 0.5.0 are covered.

**Test.** `TrueAnswersTest.anAgentThatRejectsMailInTwoDistrictsHasOneAlert`. It had been an expected failure that looked at the depots' own lists, and now looks at what status makes of them.

**Cost.** None.
