package dev.hopmail.core.uplink;

/** How a host must run an agent's turns, since it may have killed hosts. */
public enum Caution {
    NONE,
    /** One at a time, each after {@link HostFrame.Starting} and {@link DepotFrame.Go}. */
    ANNOUNCED,
    /** Announced, and while no other announced turn runs. */
    ALONE
}
