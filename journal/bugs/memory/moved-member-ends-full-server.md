# A moved member ended the server that it joined

**Found by.** A model, as tester of 0.7.0.

**How it showed.** Two depots each filled under three quarters of a budget. `servers remove` put both on one server, which ran out of heap or refused all mail.

**Cause.** The roster chose heirs by places and numbers of groups, and knew no server's memory.

**Fix.** Each heartbeat says what a server's members hold, and its budget. Every change of members passes one check, `Rooms`. See [moves of members](../../member-moves.md).

**Test.** `faults/memory/moved-member-ends-full-server`, and three tests of `MemberMovesTest`.

**Cost.** A few bytes for each group in each heartbeat. It needs level 9. Spilled mail is not counted against the newcomer's disk quota.
