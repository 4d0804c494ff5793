# An event that could not be compared acted twice

**Found by** a model, testing [the first fix](event-from-two-hosts-acts-twice.md).

**How it showed.** A host woke with five events that its relay had since reported to another, and 200 events took effect 205 times. A standby doubled one old event, or any that had no time.

**Cause.** An event was saved unless an exact match had shown that two hosts have one device.

**Fix.** The burden is reversed. An event is `too-old`, and a dead letter that may have acted, unless something tells it from those of the other host. That is its content, a position that was left out there,
a time later than that source had reached near its position, or a counter of its own. A source has shown its own counter when it saves an event under a position that the other has passed. That is judged anew
at each event, so a counter that restarts at a standby is taken, and is compared again once it has passed its old end. The first fix's look ahead and its wait of 1 s are gone.

**What was left.** One device that restarted at its standby passed for two, until [a third fix](restarted-counter-passes-for-another-device.md) replaced the test for a counter of its own.

**Test.** `SourcesTest`, from `aHostThatComesBack…` on, `standby-doubles-after-counter-restart` and `standby-doubles-what-cannot-be-compared`. In `devicesThatOnlyShareAName…` the third device had the very times of the first's forgotten events,
which no agent can tell from the standby of that script. Its clock now differs.

**Cost.** Level 7, and up to 290 bytes for a host's source. A second device with the same name for the same agent makes dead letters until one of its events differs. With no times and a lower counter, that can last until it is renamed.

**In 0.7.0** this comparison is gone. A device [goes by its registered name, and declares its boots](../../source-epochs.md).
