# Repeats without a time acted twice

**Found by** a model, reading 0.7.0 (K19).

**How it showed.** An event without a time acted again after a lost connection, and so did any of over 1,024 repeats.

**Cause.** Only 1,024 events with a time were compared.

**Fix.** An event without a time that [may be a repeat](../../repeats.md#events-without-a-time) becomes a gap. The tail grows with the station's `k`.

**Test.** `SpoolTest.aRepeatIsKnownByItsPlaceAndADoubtIsAGap`

**Cost.** A new event can become a gap, if an equal one came shortly before the connection was lost.
