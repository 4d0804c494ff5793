# A 204 with a length was unknown

**Found by.** A model, as tester of clients and connectors.

**How it showed.** The endpoint had acted.

**Cause.** That of [the framing of answers](webhook-answer-framing.md).

**Fix.** The same.

**Test.** `WebhookBytesTest.onlyAWholeFinalAnswerEndsACommand`.

**Cost.** The same.
