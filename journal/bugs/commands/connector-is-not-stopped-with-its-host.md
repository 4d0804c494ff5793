# A connector was not stopped with its host

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** On SIGTERM a host drained and ended without calling `Connector.stop`.

**Cause.** The shutdown hook only drained.

**Fix.** It closes the host after the drain, as does a restart for a runaway handler.

**Test.** `ShutdownDrainTest.aSignalStopsTheHostAfterItsDrain`.

**Cost.** A stop may take 2 s longer.
