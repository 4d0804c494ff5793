# One old disk founded a second log when a group moved back

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** A depot was moved back to three servers that once held it, while its true members were off. One started on a disk from its first stay. They elected it, the move settled, and 0 of 10 acknowledged messages were left.

**Cause.** A server that leaves a group deletes its log, so it comes back as an empty disk. Two of those and one old disk are every voter of the old roll, and so a quorum. The restart rule counts on a minority of bad disks, and the deletions made a majority.

**Fix.** A server notes where each log ended before it deletes it (`Departures`). Its member never votes for a log that ends earlier, and never stands with one. So deleting forgets nothing that elections rest on.

I first meant to have the roster refuse such moves. That would block the repair of a group whose heirs keep dying, and it misses the case of one returning server, one old disk and one that was away throughout. The roster still refuses a return to the founders. Servers that left a group under an earlier release have no note, and one whose disk is emptied loses its notes.

**Test.** `RaftTest.membersThatLeftAndRejoinDoNotElectADiskFromTheirFirstStay`, and `FileStorageTest.aServerRemembersWhereEachLogEndedThatItDeleted`.

**Cost.** One empty file and one sync for each group that a server leaves. One small allocation for each entry; not measured.
