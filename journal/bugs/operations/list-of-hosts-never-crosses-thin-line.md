# A list of 5,000 hosts never crossed a thin line

**Found by** a model tester of 0.7.0.

**How it showed.** Its agent had no answer after 79 s, and nor had another agent with a small question.

**Cause.** The call ended after 10 s, however much of its answer had come. A host also asked one thing at a time.

**Fix.** No call times out while a long frame is crossing. A host has up to four such calls at once.

**Test.** The script.

**Cost.** None.
