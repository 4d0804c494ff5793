# A standby doubled every spooled event

**Found by** a model, testing 0.7.0.

**How it showed.** With the grant that the log advised, the agent got e1, e2, e3, e1, e2, e3.

**Cause.** Only each host knew what it had spooled.

**Fix.** The agent [keeps the tail too](../../repeats.md#across-hosts), from level 9.

**Test.** `faults/sources/standby-doubles-every-spooled-event`

**Cost.** Up to 6 KiB for each device of an agent, which travel with it, and about 20 bytes for each event.
