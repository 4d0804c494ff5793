# Hosts refused every server of a backup, even after joining again

**Found by** a model, as tester of backup and restore.

**How it showed.** All three servers were replaced after a backup, which was then restored on the old ones. The host refused them as revoked, also after `token`, `join` and a restart.

**Cause.** Only a newer map takes a name out of `revoked-servers`, and only an accepted server could bring one.

**Fix.** A token's kit carries its map's version and revoked servers, and `join` applies them as any map's. A running process reads the file again before it refuses a server. Deleting the file would have been shorter, but a token from before a revocation would then have undone it. A host cannot come round by itself, since it would have to believe a revoked server.

**Test.** `KitTest`, which failed first.

**Cost.** Two more components in a kit, and one small read for each refusal of a revoked server.
