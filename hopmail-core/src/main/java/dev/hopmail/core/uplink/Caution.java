package dev.hopmail.core.uplink;

import dev.hopmail.core.codec.Since;

/** How a host must run an agent's turns, since it may have killed hosts. */
public enum Caution {
    NONE,
    /** One at a time, each after {@link HostFrame.Starting} and {@link DepotFrame.Go}. */
    ANNOUNCED,
    /** Announced, and while no other announced turn runs. */
    ALONE,
    /** The same, for one that crashes have found beside other work. Its host measures what share of the time it takes. */
    @Since(9)
    APART
}
