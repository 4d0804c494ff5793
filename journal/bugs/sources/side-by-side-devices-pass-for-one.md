# Two devices pass for one if a counter serves two agents

**Found by** a model, testing [the fix for a restarted counter](restarted-counter-passes-for-another-device.md) on real processes.

**How it shows.** Two relays with one name each numbered the events of two feeders in turn. After one's outage, 164 of its 200 kept events were answered `too-old`, and kept as dead letters.

**Cause.** A source shows a counter of its own only by going from one number to the very next, and such an agent sees every second number.

**A failed try.** Without that condition, one device that restarts and then goes back and forth between two hosts passes for two, and its repeated events are no longer refused.
`SourcesTest.norDoesOneThatThenGoesBackAndForth` shows that. A dead letter can be mended and a double cannot, so the condition stays.
Asking that the other's number lie outside the gap has not been tried. Two restarts at any numbers would imitate that.

**Test.** `faults/sources/side-by-side-devices-pass-for-one`, which is expected to fail.

**In 0.7.0** this comparison is gone. A device [goes by its registered name, and declares its boots](../../source-epochs.md).
