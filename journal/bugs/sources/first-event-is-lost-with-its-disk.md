# An agent's first events were lost with no gap

**Found by** reading the spool's design.

**How it showed.** A host took an event during a cut, and lost its disk. An agent that had had no event of that device heard nothing. The same held for an image of the disk, for a device that left a dead host, and for a host that was removed just after the upgrade.

**Cause.** A new spool cannot tell a first start from a loss, and the agent had no mark to compare with.

**Fix.** The roster keeps each host's first spool, and which devices have left a host. A queue's first notice is held back only if no other spool can have had the device. See [an agent's first news](../../repeats.md#an-agents-first-news).

**Test.** The script of this name, and `FirstEventsTest`, of which 7 of 8 cases failed. The station simulation's failing disks no longer wait for a first event.

**Cost.** Fields of level 9, 100 bytes of the roster for each host with a connector, and 32 KiB once a device has moved. After a host's first reboot, or an upgrade from 0.7.0, each agent's first event from it follows a gap, which raises no alert. A standby's first notice for an agent waits for the roster.

**What is left.** A host that loses its disk before it has ever reached the roster, and a device that never speaks again.
