# An answer with a length and chunks read 3 for 230

**Found by.** A model, as tester of devices.

**How it showed.** A 200 with both `Content-Length` and chunks gave the size line of its chunk as the reading. A 204 with either header was unknown.

**Cause.** The JDK's client prefers the length, and throws on such a 204.

**Fix.** Netty's codec ends a 204 at its headers, and rejects an answer with both headers or with two lengths, so that attempt has no answer.

**Test.** `WebhookBytesTest.aReadingIsWholeOrAbsent` and `onlyAWholeFinalAnswerEndsACommand`. They also found that two different lengths gave a reading.

**Cost.** See [the new client](lost-packet-acts-after-deadline.md).
