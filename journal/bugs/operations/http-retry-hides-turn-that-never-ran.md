# An HTTP retry hid that its turn never ran

**Found by.** A model, as tester of the core.

**How it showed.** Waiting mail cancelled the failed timer, and the route answered 204, as for a pass.

**Cause.** [That fix](retry-of-timer-answers-wrongly.md) reached the command and `/v1/retry`, but not the agent's own route.

**Fix.** It answers 200 with the outcome `resumed`.

**Test.** The script.

**Cost.** None.
