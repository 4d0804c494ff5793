# One agent's waiting commands ended all servers, and again at each start

**Found by** a model, as tester of the core.

**How it showed.** On 768 MiB heaps, one agent had 7,800 commands of 32 KB for a gateway that was down. Memory was not short. At the next snapshot every server ran out of heap, and did again after each restart.

**Cause.** [The earlier fix](one-large-outbox-ends-all-servers.md) cut only state, mailbox and outbox into parts. Effects stayed in one item, which was encoded into a growing array and then copied. So did outside lanes' replies, skipped messages, lanes, an agent in a parcel, and the pieces of every parcel that had partly landed.

**Fix.** `AgentParts` cuts all of those, for a resident or a parcel, and each landed piece is an item. They are new kinds of item, so older snapshots read as before. A load holds only state and timers, which have their limit, and a parcel on its way is charged to the budget at both ends, so neither changed.

A large agent's first item still has the names of its outside lanes and its recalls, which are small. Its lanes are packed once before they are cut, which takes less than they do in the arena.

**Test.** `LargeSnapshotTest`: `soAreItsEffects`, `soAreItsReplies`, `soIsWhatItSkipped`, `soAreItsLanes`, `soIsAParcelEvenIfItsAgentHasComeBack` and `soIsAParcelThatHasPartlyLanded`.

By hand, a snapshot in which 0.3.0 had written those commands as one item of 238 MiB opened on 768 MiB heaps, was written again and opened again.

**Cost.** Four new kinds of item in snapshots of format 4. An agent with over about 500 waiting messages or effects is now written in parts too. Speed was not measured.
