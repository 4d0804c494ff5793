# A host and its standby withheld each other's event

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** Just after the host had connected, it and a live standby each took 40 new changes without a time. The 20 that reached the standby first became gaps.

**Cause.** The standby's copy was withheld, but noted in `RecentChanges`. The host's copy then passed for a repeat of an event that the agent never got.

**Fix.** Such an entry is marked, and does not count against the host that brings the events without a time. The marks end when another host delivers an event, since the copy would then be out of order.

**Test.** The script, and `SpoolTakeoverTest.aStandbysWithheldCopyStopsItsHostsOnlyAfterALaterEvent`.

**Cost.** One bit of an entry's time, at level 9.
