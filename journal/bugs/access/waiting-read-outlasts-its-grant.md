# A waiting read outlasted its grant

**Found by.** A model tester of 0.7.0.

**How it showed.** A read that waited for a turn showed a value that was written after the grant's removal had succeeded.

**Cause.** The depot checked the right only as the request came.

**Fix.** `ClientRequests.settle` checks revocations and grants as it answers. An order that has acted is never called denied there, but loses the text of its failure.

**Test.** `faults/access/waiting-read-outlasts-its-grant`.

**Cost.** One check each time that a waiter is looked at.
