# Two reads of a 17 MiB state ended a server

**Found by.** A model, as tester of access.

**How it showed.** Two `GET …/state` at once ran a 512 MiB server out of heap, and then the next.

**Cause.** Each stored value was made into a tree, only to be written out again.

**Fix.** `JsonText` checks a value with a streaming parser and writes its own text. Every answer is streamed while its room is held.

**Test.** `PayloadsTest.storedJsonIsPassedOnAsItIsAndNeverDecoded`.

**Cost.** Answers over 32 KiB are chunked, with no `Content-Length`.
