# Depots could together outgrow a server that was down

**Found by** a model, while it looked into [a simulated server that reached 71 MiB of a budget of 64](mesh-that-counts-deadlocks.md).

**How it showed.** Only in the simulator. Two depots shared one server of nine, which was down. They grew to 46 MiB between them, on a budget of 40, and each could have gone on to 30. That server would have had to load all of it.

**Cause.** A leader learned what a server's other groups held only from that server. While it was down or behind, each of its depots could take all of its spare room.

**Fix.** A depot's leader announces roughly what it holds, with its grant. Each leader adds up the depots of each of its members' servers, and goes by that if it is more than the server says (`Headroom`).

The first sighting was another matter, and is unchanged. Running servers report each tick of 10 ms, so depots can pass the line together only by what they take in during a tick and a trip. A simulated line carries any amount in that time.
On real servers of 512 MiB, 18 agents in nine depots began 900 turns of 1 MB at once, and stopped at 165 MiB. Memory is short there from 163, and the budget is 217. That was one run, on three cores, and is no proof for faster machines.

**Test.** `SharedServerTest.depotsLeaveRoomForEachOtherOnAServerThatIsDown`. It has no script.

**Cost.** An announcement to each other group whenever a depot's size crosses a 64th of the budget. A server that has never been heard is taken to have the leader's own budget. Homes announce nothing, and leaders that
cannot reach each other go by the last that they heard. Not measured.
