# A slow standby doubled an event without a time

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** The standby was paused for 7 s, and one trip acted twice.

**Cause.** Another host's event was new if it was taken 5 s after the last.

**Fix.** The span is 5 minutes while that host has brought fewer such events than the agent has had.

**Test.** `faults/sources/slow-standby-doubles-untimed-trip`

**Cost.** A standby that has missed some gives gaps for up to 5 minutes after the other host's last.
