# A 205 with no length was unknown

**Found by.** A model, as tester of connectors.

**How it showed.** An endpoint answered 205 with neither a length nor chunks, and kept the connection open. The attempt timed out, though the manual says that a 205 confirms.

**Cause.** Netty reads such an answer until its connection closes, as for a 200. But a 205 may have no content.

**Fix.** `AnswerDecoder` ends it at its headers. One with a length or chunks is read as before.

**Test.** `WebhookBytesTest.anAnswerThatCanHaveNoContentNeedsNoClose`.

**Cost.** Text that an endpoint sends after such a 205 is no longer in the outcome's detail.
