# A restore admitted a revoked host, or a removed server

**Found by** a model, as what was left of [the hold on clients](restore-forgets-later-revocation.md).

**How it showed.** In the simulator, a host was revoked after the backup, and every server was emptied. The restored map let it in.

**Cause.** Only clients were held.

**Fix.** The hold covers hosts, and the servers that the restore did not reach. Nothing less can do, since a stolen host can say all that a sound one would. The refusal names the era, so a held process leaves the old one.
Join tokens work meanwhile, since none outlasts a restore. A trial's hosts are admitted at once, since their keys lie beside the servers'.

**Test.** `RestoreTest.aHostThatWasRevokedSinceStaysOutThoughNoServerRemembers`, `StrayServersTest.aSilentServerIsHeldIfNobodyCanTellWhetherItWasRemoved`, and the fault script of this name.

**Cost.** After such a restore no agent runs until `hopmail credentials admit`.
