# `retry` said that a turn had passed which never ran

**Found by.** A model, as tester of the leads that others had left.

**How it showed.** Waiting mail cancelled the failed timer, and `retry` said "The turn passed". If the mail set it again, `retry` timed out on a running agent.

**Cause.** A retry took a failure that had gone for a pass, and a new timer of that name for the failed one.

**Fix.** A turn that cancels or sets the timer ends the retry, and the agent records why (`RetriedTimer`). The CLI and `retry --all` then say "resumed". Running the timer first was not tried: a depot may hold timers back, so that could not be promised.

**Test.** `RetryOfTimerTest`.

**Cost.** One more component of an agent in format 4, and one more outcome of `POST /v1/retry`.
