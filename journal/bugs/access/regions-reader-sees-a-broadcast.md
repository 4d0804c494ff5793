# A region's reader could read another region's broadcast

**Found by.** A model tester of 0.7.0, as a lead.

**How it showed.** A reader for one region could read any broadcast's agent that ran there. A courier's state has the message.

**Cause.** Those agents are placed anywhere, and a region's grant covers whatever runs on its hosts.

**Fix.** Reading an agent under `broadcast/` needs a grant with no region.

**Test.** `RightsTest.aRegionsReaderCannotReadABroadcastsAgentThatRunsThere`, which failed before.

**Cost.** Such a reader cannot follow a broadcast.
