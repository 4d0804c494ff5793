package dev.hopmail.core.log;

import dev.hopmail.core.cluster.ClusterMap;

/**
 * Which groups a server may help to found. Empty disks look the same at a first start and after a reinstallation, so a server
 * never decides that by itself. Thread-safe.
 */
public final class FoundingPermit {
    private volatile boolean granted;
    private volatile boolean rosterHeard;

    /** An operator has said that the cluster is new. */
    public void grant() {
        granted = true;
    }

    /** The roster has a leader, so the cluster exists. */
    public void rosterHeard() {
        rosterHeard = true;
    }

    /** A cluster gains depots as it grows, but it has its roster and all its homes from the start. */
    public boolean covers(ClusterMap.Kind kind) {
        return granted || (rosterHeard && kind == ClusterMap.Kind.DEPOT);
    }
}
