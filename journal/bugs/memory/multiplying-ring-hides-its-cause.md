# A ring that multiplied its mail did not say why it stayed jammed

**Found by** a model, from reading the fixes to memory and flow control. Another showed it.

**How it showed.** Two agents answered each message with three, and stopped at half of the budget, where no `memory` alert is raised. Their alert was the same as that of a ring which is about to be freed.
The manual advised a recall or a purge of one member's mail. That dropped mail, and the ring was jammed again within two simulated minutes.

**Cause.** The reason for giving a ring no more room was not kept.

**Fix.** The `jammed` alert gives that reason. The manual names what was seen to work: retiring a member, code that stops multiplying, or dropping every member's mail while all are paused.

**Test.** `RingsTest.aRingThatMultipliesItsMailSaysWhyItStaysJammedAndKeepsAllOfItForNewCode` and `retiringOneMemberEndsARingThatMultipliesItsMail`.

**Cost.** None.
