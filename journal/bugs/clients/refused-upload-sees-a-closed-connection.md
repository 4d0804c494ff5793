# A refused upload saw a closed connection

**Found by** a model, with three uploads of 60 MiB at once to a small server.

**How it showed.** The callers got a broken pipe in place of 429 or 413, and so could not tell whether to try again.

**Cause.** The gateway answered and closed the connection while the body was still coming. Most clients read only after they have sent it all.

**Fix.** It sends the refusal at once, and then discards up to 128 MiB of the body. Discarding first would make a caller on a slow line wait for its refusal.

**Test.** `SiteTest.aCallerThatReadsOnlyAfterALargeUploadGetsItsRefusal` and `aRefusalDoesNotWaitForTheUpload`.
