package dev.hopmail.sim.check;

/** The simulated connectors, by name. */
public enum DeviceKind {
    SHARED_BREAKER(true, true),
    LOCAL_BREAKER(true, false),
    COIL(false, false);

    public final boolean storesIds;
    public final boolean shared;

    DeviceKind(boolean storesIds, boolean shared) {
        this.storesIds = storesIds;
        this.shared = shared;
    }
}
