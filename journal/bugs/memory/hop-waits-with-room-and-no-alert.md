# An agent that fitted neither hopped nor was rescued

**Found by** a model, as tester.

**How it showed.** Idle servers of 512 MiB held one agent of 33 MiB, so a third of the room was 43 MiB. Its hop to another district neither happened nor failed, with no alert. It was not rescued when its district's only host died.

**Cause.** A depot announced the largest agent that it takes as a power of two, rounded down. The limit was so between a sixth and a third of the room.

**Fix.** It is rounded up, in steps of an eighth of a power of two. A hop that waits for memory [has an alert](hop-without-room-stops-agent.md).

**Test.** `HopsWithoutRoomTest.anAgentWithinAThirdOfTheRoomHopsAndIsRescued`, and [`faults/memory/hop-waits-with-room-and-no-alert`](../../../faults/memory/hop-waits-with-room-and-no-alert).

**Cost.** The limit changes eight times as often, and each change is announced. An agent up to an eighth over the limit may be taken, and its copies in transit then use up to 3/32 of the budget out of the reserve.
