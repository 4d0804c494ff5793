# Moving idle hosts stalled a depot that had many unknown outcomes

**Found by.** A model, as tester of 0.8.0.

**How it showed.** With 30,000 unknown outcomes, moving six idle hosts made a bystander wait for 22 s, with nine elections. In a larger run a server ran out of heap.

**Cause.** The new depot claims each host five times a second. Each answer had every outcome, and cost a pass over all commands.

**Fix.** A claim says how far its depot has the outcomes, and the answer has the next 1,024. Those behind shared connectors come once for all hosts. One pass over the commands serves every host for 100 ms (`depot/leader/hop/CededLists`).

**Test.** `CededOutcomesTest`, which failed before. In the script of this name, on three shared cores, the bystander now waits 1.8 s and there is no election.

**Cost.** A host is out of service for a round trip and a tick for each page. Below level 9 the whole list still comes, though only while the link has room.
