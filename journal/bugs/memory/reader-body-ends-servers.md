# A few JSON bodies ended every server

**Found by.** A model, as tester of access.

**How it showed.** Four bodies of 8 MB of small nested objects, from a `read` caller, ran each 512 MiB server out of heap.

**Cause.** A body was charged by its bytes and then made into a tree, forty times as large, before the caller's role was checked.

**Fix.** Each route has a role, checked first. A message's value is put in order as text, with no tree (`CanonicalJson`). The other fields are charged by count and capped. Large bodies are parsed one at a time, so the parser's own buffers are bounded too. Charging for every token was the first idea, but would have refused legal messages of 4 MiB. Switching off Jackson's table of names, which outlives a request, was tried next: that reads bad UTF-8 leniently, so each request has a table of its own.

**Test.** `PayloadsTest.noShapeOfBodyMakesALargeTree`, `ApiTest.aRoleIsCheckedBeforeTheBodyIsRead`.

**Cost.** A body is charged three times its size once it is parsed, so a third as many large sends fit at once; the rest get 429. Bodies over 32 KiB are parsed on one core at a time. Not measured.
