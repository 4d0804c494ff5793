# A webhook's 408 was called refused

**Found by.** A model, from other projects' bug reports.

**How it showed.** A gateway answered 408 while its handler ran on. The agent heard `REFUSED`, ordered the trip again, and the breaker acted twice.

**Cause.** Every 4xx counted as proof that nothing was done. Bodies were handed over with their `Content-Encoding` and charset still on them, too.

**Fix.** `WebhookAnswer` lists the statuses that find fault with a request before work begins, and any other leaves the command in doubt. 406 and 424 are not listed, since frameworks raise them after the handler. 409 stays a refusal for an endpoint without ids, which has no earlier request to report. `AnswerBody` undoes encodings, or names the one that it cannot.

**Test.** `WebhookTest.aStatusThatCanFollowTheWorkLeavesItInDoubt`, `AnswerEncodingTest`, and the script.

**Cost.** An endpoint that refuses with an unusual status now needs an operator to resolve the command.
