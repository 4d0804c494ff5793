# An interrupted init could not be repeated

**Found by** a model, as tester of the operator's tools.

**How it showed.** After SIGTERM while it wrote the machines' folders, `init` said that the folder held a cluster already.

**Cause.** It wrote `cluster.toml`, which marks the folder as finished, before those folders. An authority's folder also counted before it had its key.

**Fix.** `cluster.toml` is written last, and an authority exists once its key does.

**Test.** `InitCommandTest`, and `ClusterFolderTest.anAuthorityWhoseKeyWasNeverWrittenIsMadeAgain`.

**Cost.** None.
