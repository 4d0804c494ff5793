# A device that another host had worked acted again after a restore

**Found by** a model tester of the fix that [only proof frees a device](../../proof-of-locks.md).

**Symptom.** A breaker was moved to another host after the backup, and tripped there. The restore gave it back to its first host, which proved that it had sent nothing. It tripped again.

**Cause.** A host's word freed devices that it had not had all the time.

**Fix.** When the register takes a device from a host, that host gets a mark in the map. Its process hears the mark with its district, and then vouches only to later backups.
A restore keeps the highest mark that any server has, so a host that was cut off hears it before it reports. Another host's known loss is copied to the registered host, so that `unlock --unproved` does not free the device.
One mark for the whole map would have been simpler, but one move would then lock 5,000 hosts.

**Test.** `RewiredDevicesTest`, seven cases of which failed first, and the script of this name.

**Cost.** A number in a host's entry and in its district, at level 7. A host that has given up a device since the backup is locked whole.

**What was left,** and is [now fixed](restore-misses-forgotten-move.md). If the first host is cut off from the move until the restore, and every server's data is lost too, nothing that the restore can reach knows of the move. Waiting for every other host's report would let one dead host lock the fleet, and would still miss hosts that were added later.
