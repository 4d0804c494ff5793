package dev.hopmail.core.call;

import dev.hopmail.core.node.Identity;

/** What a call asks. Its kinds are listed in {@code wire/WireTypes}. */
public interface Request {
    /** The least role that a client needs. */
    Identity.Role needs();
}
