# Waiting posts took two thirds of a client's heap

**Found by.** A model, as tester of the second fixes to clients.

**How it showed.** Small posts, or one send to each of many agents, ended a client of 256 MiB that had 100 MiB of its own.

**Cause.** [The 512 bytes](small-waiting-mail-ends-client.md) fit a message in a lane's queue. One with a call and a lane of its own took about 1,150.

**Fix.** Each counts for 1,280.

**Test.** `SenderTest.manySmallMessagesCountForMoreThanTheirBytes`, with that figure. The other test's limit rose with the count.

**Cost.** Small messages to few agents are refused when they take about a twelfth of the heap.
