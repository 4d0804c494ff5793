# A server that a take-over could not know of still got in

**Found by** a model, by reading.

**How it showed.** A server was added after the backup and the copy of the cluster's folder. After a take-over its key opened the new servers, which gave it their map.

**Cause.** Servers were refused only by name, and the restore had no way to learn this one's.

**Fix.** In a restored era a server refuses any other that its map does not list, and whose certificate was issued before that era began. A later certificate still gets in, since a server that was away may know none of the present ones.

**Test.** `NetworkTest.aRestoredServerRefusesOnlyUnlistedServersFromBeforeTheRestore`, and the fault script of this name.

**Cost.** It goes by the clocks of the issuer and of the restore. If they differ, a new server may be refused until the map lists it, or an old one be missed.

**Left open** in 0.6.0, and [ended by generations](../../shutting-out.md) in 0.7.0. Hosts and clients still trust that server if they dial its address, and the restore does not ask whether it is off (`take-over-misses-a-later-server`). It cannot ask, since it reads the same whether or not the server was added.
The same rule in hosts and clients was not tried in code. They have no list of all servers, so by time alone they would refuse the new servers too, whose certificates also come before the restore.
