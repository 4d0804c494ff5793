package dev.hopmail.core.roster;

import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Identity;

/** The steps of a restore, in their order. A supervisor takes them in any era, and needs no quorum for them. */
public sealed interface StagingRequest extends Request {
    @Override
    default Identity.Role needs() {
        return Identity.Role.ADMIN;
    }

    /** Answered with {@link RosterAnswer.Standing}. */
    @Tag(110)
    record Survey() implements StagingRequest {}

    /** Starts a folder for that map's era and for data of that level, and gives up any that an earlier restore left unfinished. */
    @Tag(111)
    record Begin(ClusterMap map, int level) implements StagingRequest {}

    /**
     * The next piece of a group's snapshot, counted from 0. Groups come one after another. A chunk may be larger than a
     * client's frame can be.
     *
     * @param last of the snapshot, and so of its chunk
     */
    @Tag(112)
    record Piece(long era, int group, int index, byte[] bytes, boolean endsChunk, boolean last)
            implements StagingRequest {}

    /** Marks the folder as complete. From then on the server switches to it on hearing of its era from anyone. */
    @Tag(113)
    record Seal(long era) implements StagingRequest {}

    /** Sent once every server has sealed its folder. */
    @Tag(114)
    record Announce(long era) implements StagingRequest {}
}
