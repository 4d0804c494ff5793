package dev.hopmail.core.group;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.RoomLedger.Room;

/** Between a leader's {@link Claims} and each member of the group that would hold the bytes. */
public sealed interface ClaimFrame extends Frame {
    @Tag(240)
    @Since(Claims.LEVEL)
    record Ask(String agent, long round, Room room) implements ClaimFrame, Control {}

    @Tag(241)
    @Since(Claims.LEVEL)
    record Reply(String agent, long round, boolean granted) implements ClaimFrame, Control {}

    /** The agent is taking that much, or with none, needs no more. */
    @Tag(242)
    @Since(Claims.LEVEL)
    record Keep(String agent, Room room) implements ClaimFrame, Control {}
}
