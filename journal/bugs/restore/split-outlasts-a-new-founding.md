# An old cluster's failovers stopped the commands of a new one

**Found by** a model, as it fixed [another bug](rehearsed-failover-stops-new-cluster.md).

**How it showed.** Both sites had failed over, and the cluster was founded afresh. Its hosts sent no command, and each `hopmail` command logged that the cluster served nothing.

**Cause.** Hosts and clients keep failovers beside their credentials, which outlast a founding. A cluster that has had no failover says nothing against them.

**Fix.** A new founding needs hosts with new data folders, so such a host forgets the failovers. A client no longer logs a split that only its own file tells of.

**Test.** The script.

**Cost.** A host that loses its disk also forgets the failovers, until a server tells it again.
