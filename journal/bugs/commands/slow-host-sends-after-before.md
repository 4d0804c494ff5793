# A host with a slow clock sent commands after their `before`

**Found by.** A model, as tester of 0.8.0.

**How it showed.** One host's clock was 25 s slow, and its line took 0.9 s. Ten commands of ten reached the device 0.6 to 1.5 s after their deadline, though every server's clock was right.

**Cause.** The host judged the deadline by its corrected clock, which may be a second behind the earliest time that its servers' answers allow.

**Fix.** A host whose clock is behind those answers judges by the latest time that they allow, but by no more beyond the earliest than its clock is behind.
The first fix lacked that bound. After a stall of 7 s, a host that was a second slow then expired commands with 3.8 s left (`stalled-line-expires-later-commands`).

**Test.** `DeclaredCommandsTest.anInstantPassesOnTheLineToAHostWhoseClockIsBehind`, of which two cases failed before, and the script of this name.

**Cost.** At such a host a command can expire a round trip early. A clock that is slow by less than the line's delay cannot be told from a right one.
