# A command could not be made a payload

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** `Payload.of(command)` threw in a connector, so each command was `UNKNOWN`. It had worked in 0.3.0.

**Cause.** The new components were ignored by a list on the class, which the comparison after a write does not count. The test's command had the system's clock, which is what is read back.

**Fix.** `@JsonIgnore` on the components.

**Test.** `CommandTest.orAsAPayloadWithAHostsOwnClock`.

**Cost.** None.
