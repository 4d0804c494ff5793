package dev.hopmail.core.roster;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;

/**
 * What depots' leaders say to each other and to the roster about hosts that change district. Each is repeated until the map
 * shows that the move has ended, and {@code version} is that of the move.
 */
public sealed interface DistrictFrame extends Frame {
    /** From a host's new depot to its old one. {@code heard} says that the host has a link to the new one's leader. */
    @Tag(190)
    record Claim(String host, long version, boolean heard) implements DistrictFrame, Control {}

    /** The answer while the old depot still serves the host. */
    @Tag(191)
    record NotYet(String host, long version, String why) implements DistrictFrame, Control {}

    /**
     * The answer once it does not, and has committed all that it ever told the host.
     *
     * @param emptied all the host's agents have landed, too
     */
    @Tag(192)
    record Ceded(String host, long version, boolean emptied) implements DistrictFrame, Control {}

    /** From the new depot to the roster: the move may end. */
    @Tag(193)
    record Moved(String host, long version) implements DistrictFrame, Control {}
}
