# A member moved to a server that lacked the disk for its backlog

**Found by** reading 0.7.0.

**How it showed.** The roster accepted the order to move 5,000 MiB of waiting mail to a server with a quota of 4,000 MiB.

**Cause.** It checked only the newcomer's memory.

**Fix.** At level 9, heartbeats also give each server's quota and each member's spilled bytes. The rule for [memory](../../member-moves.md#who-checks-room) applies to those too.

**Test.** `MemberMovesTest.norByOneThatLacksTheDiskForTheirBacklog`.

**Cost.** About ten bytes in each heartbeat, and a few for each member that has spilled.
