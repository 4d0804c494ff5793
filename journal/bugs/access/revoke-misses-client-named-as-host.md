# `revoke` removed a host in place of the client of that name

**Found by.** A model, as tester of access.

**How it showed.** It said "Revoked", and the client went on working.

**Cause.** `hosts add` took a client's name, and `revoke` then preferred the host.

**Fix.** `hosts add` and `servers add` refuse a name that the folder has for another identity. The roster does not know clients' names, so a host that is added over HTTP can still take one. `revoke` and `token` then refuse the name until the client is revoked with `--client`.

**Test.** `ClusterFolderTest.aNameThatMeansTwoThingsIsRefused`.

**Cost.** None.
