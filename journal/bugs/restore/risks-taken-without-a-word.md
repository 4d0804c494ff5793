# Near quorums and salvages did not say what they risk

**Found by** reading.

**How it showed.** `servers quorum near` spoke only of stalls, though the loss of one region's disks then loses acknowledged mail. A salvage's question never said that retired names can return.

**Cause.** Neither can be cured. A commit in a second region is what `spread` does, and a lost home was the only record of its retired names. But the operator was not told.

**Fix.** The CLI, the HTTP API and `init` refuse a near quorum, in the same words, until its loss is accepted. The console's dialog names it. A salvage lists the homes that may forget retired names.

**Tests.** `NearQuorumConsentTest`, `ApiTest` and `SalvageTest.aLostHomeIsRebuiltFromTheDepots`.

**Cost.** Scripts and machines files that ask for near quorums need one more word.
