# A host and a client shared a name

**Found by.** A model, as tester of 0.5.0.

**How it showed.** The client saved events under the host's sources. The host got no token, even after the client was revoked as advised.

**Cause.** The roster does not know clients' names, and `credentials issue` works without the cluster. Sources went by name alone, and `token` had one folder for both.

**Fix.** A client that has a host's name may read agents, but not send to, create or order them. Nor may it be a source once that host is removed. `token --machine` issues the host's credentials beside the client's. A first try did so only once the client was revoked, which left the host without a token. `revoke` needs `--host` or `--client` in a folder that has no credentials of that name, where it used to pick the host. Two certificates can still be issued under one name, since an authority signs without the cluster, but only the host's can speak under it.

**Test.** `ClientLimitsTest.aClientWithAHostsNameReportsNoneOfItsEvents`, `RevocationTest.aClientWithAHostsNameSendsNoMailUnderIt`, and two of `ClusterFolderTest`.

**Cost.** One flag. A client whose name a host takes must get another to go on sending.
