# A future never completed if the client was closed meanwhile

**Found by.** A model, as tester of the clients.

**How it showed.** In 400 closes beside sending threads, 8 futures stayed open for good.

**Cause.** A call checked that the client was open, and then gave a task to a loop that had closed in between.

**Fix.** The check and the hand-over are one step under a lock, which `close` takes too.

**Test.** `EmbeddedClientTest.aSendEndsIfAnotherThreadClosesTheClientInTheMiddleOfIt`.

**Cost.** One more short lock for each call. Not measured.
