# One device passed for two, and its event acted twice

**Found by** a model, testing [the second fix](returning-host-doubles-its-last-events.md).

**How it showed.** A relay's counter started again at its standby. It repeated an event to its first host, and 22 events took effect 23 times.
The new tests showed the same with times, and with no restart at all, when a standby delivered some events late.

**Cause.** One event under a position that the other host had passed made the two sources separate devices, and so did an upgrade. From then on they were hardly compared.

**Fix.** Events that differ show nothing about the next one. Two sources are separate devices only if their counters have run at the same time. Each must have gone from one number to the very next while the other,
by the events' own times, had one between. They must also differ under some position, and neither may have reused one. Even then, an equal event is not saved.

**Not taken.** Judging devices with no times by the order of arrival. A host that wakes with a backlog from before the restart sends just what a second device would, so one of the two runs must be wrong. A dead letter can be mended, and a double cannot.

**What it rests on.** One device could still imitate two if it restarted twice, and each time resumed at another host with exactly the number after that host's last, having sent this agent nothing under the numbers before.
On real processes 210 events then took effect 211 times, so `twice-restarted-counter-passes-for-two-devices` is expected to fail. Never taking two sources for two devices would end it, at the cost of more dead letters.

**Test.** `SourcesTest`, from `aRestartedCounterDoubles…` to `aDeviceThatHasCountedBeside…`, and `restarted-counter-passes-for-another-device`.
`devicesWithNoTimesThatHaveOnceDiffered…` is gone, since it demanded the double. In `devicesThatOnlyShareAName…` the second device no longer sends the first's very events.

**Cost.** Of two devices with one name and no times, the one that lags by over 16 makes dead letters until it is renamed. So does a counter with no times that starts again at a standby, as it always did at its own host.
A backlog with times can meet the same end if its device has not yet counted beside a namesake, or has over 16 of them.

**In 0.7.0** this comparison is gone. A device [goes by its registered name, and declares its boots](../../source-epochs.md).
