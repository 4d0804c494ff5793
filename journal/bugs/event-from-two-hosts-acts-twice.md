# An event that two hosts report acts twice

**Found by** a model, testing 0.5.0. **It is not fixed.**

**How it showed.** A relay reported one trip to a host and then to its standby, and the agent had two.

**Cause.** A source's name begins with its host's, and a device's name is only what one connector calls it.

**What was considered.** The depot could take an event for a duplicate if another host's source with the same connector and device has one with the same number, time and content.
Two substations may each have a `relay-7`, and both may report one fault as their first event in the same second. That would turn a double into a loss with a false receipt, and it would cover only the latest 16 events.
A sound fix needs the connector's word that two hosts see one device, and a grant to send under that name.

**Test.** `faults/sources/event-from-two-hosts-acts-twice` fails.
