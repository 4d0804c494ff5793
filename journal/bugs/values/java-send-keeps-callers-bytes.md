# The Java client kept its caller's array

**Found by.** A model, as tester of clients and connectors.

**How it showed.** Five sends of a `Payload` from one buffer were saved, and the agent applied 55555 for 12345.

**Cause.** A message is encoded later, on the client's thread, and again for each repeat.

**Fix.** `send`, `ask`, `post` and `create` copy a given payload's bytes.

**Test.** `SenderTest.aBufferThatIsUsedAgainChangesNoMessage`.

**Cost.** One copy of such a payload, also in the gateway. Not measured.
