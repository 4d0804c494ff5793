# A null argument later halted the caller's application

**Found by.** A model, as tester of the clients.

**How it showed.** `move(agent, null)` failed and was caught. At the next change of leader, the process ended with status 70.

**Cause.** The call was pending before its encoding threw, and was encoded again on the client's thread. Any exception there halted the JVM, as it should in a server.

**Fix.** A request is checked before it is pending, and a null is `INVALID`. If the thread of a client from `Hopmail.connect` fails all the same, it logs the bug and closes that client.

**Test.** `SenderTest.aNullArgumentFailsItsCallAndNothingLater`, `EmbeddedClientTest.aBugOnItsThreadClosesTheClientAndHaltsNothing`.

**Cost.** Every request but a message is encoded once more. Not measured.
