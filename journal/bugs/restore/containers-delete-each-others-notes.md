# Containers deleted each other's notes in shared memory

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** A server would wait to be verified after a restart, and a spool would report a false gap.

**Cause.** A process judged every note's link in its own view of the file system.

**Fix.** A note names the mount namespace and the root's age that it was made under. Only a process with the same deletes it as gone.

**Test.** `MachineMemoryTest`. No real containers were tried.

**Cost.** Notes of dead containers, and of 0.7.0, stay until the reboot. Each is a few kB.
