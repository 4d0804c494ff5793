# An agent with three million keys had each host declared down

**Found by** a model, as tester of mail.

**How it showed.** After one hop the agent was recovered from host to host, and running hosts were declared down 11 and 13 times.

**Cause.** A host decoded a working copy on the thread that sends its heartbeats.

**Fix.** A copy of more than one piece is decoded on a worker (`Lodging`), and frames for it wait until it is a guest. A load is still never a strike: one that would not fit is [refused](crowded-host-takes-down-the-next.md). The collector's pauses still stop that thread, and grow with the number of keys.

**Test.** `LodgingTest.aLargeCopyIsDecodedApartAndItsFramesWait`.

**Cost.** Two more handovers between threads for a copy of over 128 KiB. Not measured.
