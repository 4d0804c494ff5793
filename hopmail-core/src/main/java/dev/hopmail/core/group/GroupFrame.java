package dev.hopmail.core.group;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.Frame;
import java.util.List;
import java.util.Map;

/** How members keep track of leaders. */
public sealed interface GroupFrame extends Frame {
    /**
     * From a leader to the other groups, whose frames to it should gather for as long as its own.
     *
     * @param hearsYou whether it has lately heard from the leader of the group that this goes to
     * @param boot as in its {@code Landmark}
     */
    @Tag(40)
    record Leading(long term, List<String> hostsDown, Grant grant, long gatherNanos, boolean hearsYou, long boot)
            implements GroupFrame, Control {}

    /** From a follower to the other members. {@code well} is false while its lines make it unfit to lead, and {@code majorityNanos} is its round trip to a majority. */
    @Tag(41)
    record Hearing(int hosts, boolean well, long majorityNanos) implements GroupFrame, Control {}

    /** From each member to the others: its server's memory budget, and what other groups hold of it. */
    @Tag(38)
    record MemoryUse(long budget, long others) implements GroupFrame, Control {}

    /** From a leader to the member that it is about to hand over to: a piece of {@link Service#briefing}. */
    @Tag(49)
    record Briefing(byte[] piece) implements GroupFrame {}

    /** Ahead of frames to another group: by group, committed entries on which they may rest. */
    @Tag(62)
    record Reached(Map<Integer, LogPosition> positions) implements GroupFrame, Control {
        @Override
        public boolean patient() {
            return true;
        }
    }

    /** From a group's heir to other groups, whose leaders answer with {@link Leading}. */
    @Tag(39)
    record Scouting() implements GroupFrame, Control {}
}
