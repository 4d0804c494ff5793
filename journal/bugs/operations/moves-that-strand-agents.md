# Moves of hosts that stranded agents

**Found by** a model that read the code of [moving hosts](../../moving-hosts.md). Each then showed in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| An agent with a long backlog stopped for good when its host moved | A host was let go if the new depot had memory, but an agent followed only if that had disk too | Both are counted first |
| The same, if the room went after the host had been let go | Only a move that had not begun was reported as stuck | Agents that are left behind are reported too, so the roster calls its own move off |
| A stuck automatic move lasted for ever, and hops to its host failed | Only the roster leader that had begun it knew that it was automatic | The map says so |
| A hot leader's hosts went to another region's near quorum, so their agents would have been lost with that region | Shedding knew nothing of quorums | No automatic move enters or leaves such a region |

**Tests.** `HinderedMoveTest`, and `BalancingTest.noHostIsShedToAnotherRegionsNearQuorum`. Each of the four failed without its fix.

**Cost.** A region with a near quorum gets no help from other regions' leaders.
