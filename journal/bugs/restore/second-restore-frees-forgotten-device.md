# A restore after a salvage let a device leave a held host

**Found by.** A tester of 0.8.0.

**How it showed.** A host was held and switched off, and the salvage of a lost roster forgot its devices. Once a backup of the salvaged cluster was restored, its device could be assigned to another host.

**Cause.** `ForgottenDevices` asked only whether the last restore was a salvage.

**Fix.** It asks whether any restore that led to this era was one.

**Test.** `LostRegisterTest.itStillKeepsThemWhenALaterBackupIsRestored`, which failed before, and `faults/restore/second-restore-frees-forgotten-device`.

**Cost.** In a cluster that was once salvaged, each later restore is as careful as the salvage. Under a hold, a host with no known device keeps unassigned devices from being assigned elsewhere, until it has reported and the restore is closed.
