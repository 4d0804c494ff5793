# Answers that 0.3.0 took ended unknown

**Found by.** A model, as tester of the fixes to connectors. It came with [the new client](lost-packet-acts-after-deadline.md).

**How it showed.** A whole 200 with bare line feeds, the same length twice, a padded chunk size, or a body that only a TLS close ended.

**Cause.** Netty's decoder is strict by default, and waited for the socket's end.

**Fix.** It takes bare line feeds and a repeated equal length, and a TLS close ends the connection. After that first fix the script still failed on the padded size. Netty has no setting for it, so `AnswerDecoder` follows the chunks and turns the blanks into leading zeros. It also takes chunks under HTTP/1.0.

**Test.** `WebhookBytesTest.onlyAWholeFinalAnswerEndsACommand`. `aReadingIsWholeOrAbsent` has padded sizes, and data that looks like one. Only the script covers the TLS close.

**Cost.** None.
