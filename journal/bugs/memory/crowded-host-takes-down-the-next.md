# After one host's crash the others ran out of heap in turn

**Found by** a model, as tester of leads from reading the code.

**How it showed.** Three hosts were 63% full. One was killed, and hosts then ended 28 times in 36 s.

**Cause.** Agents were placed by count, and a host loaded whatever it was sent.

**Fix.** A host estimates what its agents take, and answers `NoRoom` to a copy that would not fit while it is decoded. The leader detaches that agent, raises `no-room`, and offers it to other hosts after waits that double to 16 s (`Crowding`). Hosts do not report their room beforehand, since the refusal would be needed all the same. [Agents that grow where they are](growing-agents-end-their-host.md) came later.

**Test.** `HostRoomTest`, and `LodgingTest.itsKeysCountTowardItsSize`.

**Cost.** A new frame. While no host has room, each waiting agent costs a copy of its state every 2 to 16 s, and is moved each time. Not measured.
