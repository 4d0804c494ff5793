# A restore gave up after 10 s despite `--wait`

**Found by** a model tester.

**How it showed.** The command said that the new era did not serve yet, long before its wait was over.

**Cause.** The wait polled the status, and the first poll that timed out ended it. `hopmail up` and `servers restart` wait in the same way.

**Fix.** Silence counts as one more reason to wait.

**Test.** `OperatorTest`.

**Cost.** None.
