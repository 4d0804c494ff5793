# A refused connection ended a command

**Found by.** A model, from other projects' bug reports.

**How it showed.** A unit with one socket listened again 0.1 s after each close, and most coils of one turn were refused.

**Cause.** A command for a device without ids was never retried, even if nothing had been sent.

**Fix.** `Performer` lets it be tried again while no attempt has left a host. `ModbusLine` also redials every 20 ms for a second after it has closed a connection, since many coils would otherwise back off together and run out of time.

**Test.** `EffectScenariosTest.aCommandWithoutIdsIsTriedAgainOnlyWhileNothingWasSent`, and the script.

**Cost.** A command for a device that is off ends as expired at its deadline, and not as refused at once. A hop waits for it.
