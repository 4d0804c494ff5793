# A station of an unknown host was never dialled

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A connector named its machine as its `host`. Nobody dialled the station, and `status` was healthy.

**Cause.** `init` did not compare the name with its plan, and each host skipped the station.

**Fix.** `init` and `up` refuse a host that the plan lacks, and two connectors with one station at one host.

**Test.** The script, and `InitCommandTest.aStationWhoseHostIsNotInThePlanIsRefused`.

**Cost.** A station of a host that is still to be added belongs in that machine's own file.

**What is left.** A host that is misspelt in a machine's own `cluster.toml` [was fixed later](misspelt-host-of-a-station-is-only-logged.md).
