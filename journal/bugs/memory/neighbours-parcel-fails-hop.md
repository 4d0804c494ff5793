# A hop failed for memory without having waited for it

**Found by** a model, as tester of [the fix that caused it](hop-without-room-stops-agent.md).

**How it showed.** Two agents each waited 12 s for a command before they hopped. The first's parcel took the room for under a second, the second's hop failed at once, and its command was refused.

**Cause.** The 10 s counted from the start of any wait of the hop.

**Fix.** They count from when the agent last fitted, or its own work ended. The 5 s of a way back for a command still count any obstacle.

**Test.** `HopsWithoutRoomTest.aWaitForItsOwnCommandDoesNotCountAsOneForMemory`.

**Cost.** An agent may stand still for 10 s more.
