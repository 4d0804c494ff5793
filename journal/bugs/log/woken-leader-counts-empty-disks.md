# A woken leader committed with two emptied disks

**Found by** a model, as tester of 0.5.0.

**How it showed.** A leader of three was frozen while the others saved ten messages. They and the host lost their disks, the leader woke, and `read` gave 5 of 15 messages.

**Cause.** Only elections asked what was known against a disk. And an emptied disk counted as sound from its first copied entry.

**Fix.** One function says what a member's word is worth, for elections and commits alike (`Quorum.Word.of`), and an unverified member's acknowledgment names its flaw.
An empty disk syncs a mark before it copies anything (`log/DiskStanding`). It is verified only once a committed roll names it and the mark is off the disk again.
Without that last wait, a power cut could leave newly promoted voters that all count as empty.

**Test.** `EmptiedDisksTest`, which fails on 0.5.0 for emptied and damaged disks, and for a restart in mid-copy.

**Cost.** A field in `Ack`, so commits count flaws only from level 7 on. A new member joins two syncs and up to one heartbeat later. A running leader now waits too if half its group is known to be bad.
