# Emptied servers raised no alert after an earlier restore

**Found by** a model tester.

**Symptom.** Servers that were all emptied after a restore served an empty cluster, with no `begun-anew`.

**Cause.** They begin again in their cluster file's era, and refuse the hosts of a later one at the greeting, before any depot hears them.

**Fix.** `Eras` notes those hosts, and `Strangers` counts them with the others. So the alert shows, and clients are refused once they are most hosts.

**Test.** `WitnessTest.emptiedServersAreNoticedByHostsOfARestoredEraToo`, which failed first, and the script of this name.

**Cost.** None.
