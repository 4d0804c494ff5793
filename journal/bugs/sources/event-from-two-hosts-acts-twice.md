# An event that two hosts reported acted twice

**Found by** a model, testing 0.5.0.

**How it showed.** A relay reported one trip to a host and then to its standby, and the agent had two.

**Cause.** A source's name begins with its host's, and a device's name is only what one connector calls it.

**Fix.** The depot compares a host's event with other hosts' sources of the same connector's and device's name. One that equals theirs in number, time and content is not saved.
It is `too-old` and not `duplicate`, since two substations may each have a `relay-7`. That match is remembered, and from then on covers events that are too old to compare.
Before any match, the depot asks the host for all that waits behind such an event, and looks for one there. Sources that differ under one number are two devices, and are not compared.

**Not taken.** One source for each device's name would merge devices that 0.5.0 kept apart. Refusing whatever fits another host's range of numbers and times would shut out a new device for good.
So events that could not be compared still acted twice, until [a later fix](returning-host-doubles-its-last-events.md) replaced this rule.

**Test.** `SourcesTest.aBacklogThatADeviceReports…` and `devicesThatOnlyShareAName…`

**Cost.** Level 7. Each call of a host scans its agent's sources. An event that may be another host's old one waits 1 s.
