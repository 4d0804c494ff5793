# A spare host doubled spooled events

**Found by** a model, testing 0.7.0.

**How it showed.** The station repeated three events to a spare, and each acted again.

**Cause.** As for [a standby](standby-doubles-every-spooled-event.md).

**Fix.** The same.

**Test.** `faults/sources/spare-host-doubles-spooled-events`

**Cost.** The same.
