# A command passed an unknown outcome once its connector was shared

**Found by** a model, as tester of leads.

**How it showed.** A command on a local connector ended unknown. The operator declared the connector shared, and the next command for that device
acted at once.

**Cause.** Commands queue by host, connector and device. One with a host waited for older ones without, but not the other way round.

**Fix.** A command with no host waits for its device's older commands at every host. Those that an older format recorded do not, so that old logs
replay as they did.

**Test.** `CommandDoubtTest.aCommandWaitsForAnUnknownOneAfterItsConnectorIsDeclaredShared`.

**Cost.** One flag for each stored effect.
