# A command that was given as a payload kept its tabs

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** `Effect.of(connector, device, Payload.of(x))` gave a connector JSON with the marks of getters.

**Cause.** A payload was passed through unchanged.

**Fix.** The marks are taken from a payload that has a kind and is an object or an array. Other bytes stay as they are.

**Test.** `CommandTest.aPayloadReachesADeviceWithoutMarksUnlessItIsNotJson`.

**Cost.** One copy of the command.
