# Without the roster, an unknown outcome delayed its namesakes

**Found by** reading, and listed as a known issue of 0.7.0.

**How it showed.** While the roster was stalled, commands to another host's device of the same name waited, and could expire.

**Cause.** The map said only that the outcome's host had lost some device.

**Fix.** The map keeps a mask of 64 bits of the names that each host has lost.

**Test.** `HoldLoopholesTest.withoutTheRosterAnUnknownOutcomeDelaysNoNamesakeAtAnotherHost`, which was an expected failure.

**Cost.** A field of level 9 for each such host.

**What is left.** Namesakes still wait if the host was removed, lost a device before finalising, or has lost so many that its mask matches by chance.
