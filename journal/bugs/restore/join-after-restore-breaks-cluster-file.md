# After a restore, `join` wrote a cluster file that could not be read

**Found by** a model, as tester of the operator's tools.

**How it showed.** A machine knew a host of a district that a restore had taken back. It joined again, and then its server could not start, nor could it join.

**Cause.** `join` kept the file's earlier hosts, but replaced its groups.

**Fix.** It drops the hosts whose district is not in the new map.

**Test.** `KitTest.aHostWhoseDistrictARestoreTookBackLeavesItsFile`.

**Cost.** None.
