# A device left a held host after the register was lost

**Found by** a model tester of 0.8.0, who saw that the salvage did not mention the register. The rest came from reading.

**How it showed.** After the salvage of a lost roster, a device could be assigned away from a held host that was switched off. Such a host could also be removed from under a hold on its region. Unknown outcomes were safe, since a first assignment asks every depot.

**Cause.** The guards ask the register and the hosts' reports where a device is. Both are lost with the roster, and a host that is off does not report again.

**Fix.** After a salvage, a host of which no device is known may have any unassigned one (`roster/ForgottenDevices`). That ends once it is assigned a device, or has reported and the restore is closed. The salvage's question names what is lost with the roster.

**Test.** The script, and `LostRegisterTest`.

**Cost.** While such a host is held, assign its devices before other hosts'.
