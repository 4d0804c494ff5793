# A move to a server that had died was never called off

**Found by** reading 0.7.0.

**How it showed.** The group stayed moving, and counted against the planner's limit on copies.

**Cause.** Only the group's settling ended a move.

**Fix.** Once the newcomer has been silent or without its disk for 30 s, the member that was to leave stays (`roster/StrandedMoves`). One that is being removed does not.

**Test.** The script, and `MemberMovesTest`.

**Cost.** A newcomer that takes over 30 s to restart loses its copy.
