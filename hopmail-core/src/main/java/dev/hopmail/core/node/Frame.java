package dev.hopmail.core.node;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.codec.Union;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.RosterFrame;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;

/** Anything sent over a {@link Link}. Tags: log 1 to 29, calls 30 to 39, peers 40 to 69, uplinks 70 to 109, the roster 110 on, trunks 120. */
@Union({
    LogFrame.class,
    CallFrame.class,
    GroupFrame.class,
    RosterFrame.class,
    RouteFrame.class,
    ParcelFrame.class,
    HostFrame.class,
    DepotFrame.class,
    Carriage.class
})
public interface Frame {
    /** Exchanged when a link starts. */
    int VERSION = 4;

    int MAX_BYTES = 80 << 20;

    /** Whether it may wait a moment to share a later frame's packet, since no message's delivery waits for it. */
    default boolean patient() {
        return false;
    }

    /** Whether it is part of a bulk transfer, which mail must not wait behind. */
    default boolean freight() {
        return false;
    }
}
