# A host and a client shared a name

**Found by.** A model, as tester of 0.5.0.

**How it showed.** The client saved events under the host's sources. The host got no token, even after the client was revoked as advised.

**Cause.** The roster does not know clients' names, and `credentials issue` works without the cluster. Sources went by name alone, and `token` had one folder for both.

**Fix.** A group refuses sources' records from a client that has a host's name. `token --machine` issues the host's credentials beside the client's. A first try did so only once the client was revoked, which left the host without a token. `revoke` needs `--host` or `--client` in a folder that has no credentials of that name, where it used to pick the host. Two certificates can still be issued under one name.

**Test.** `ClientLimitsTest.aClientWithAHostsNameReportsNoneOfItsEvents`, and two of `ClusterFolderTest`.

**Cost.** One flag. A client whose name a host takes must get another to go on with sources. Its lanes are not affected.
