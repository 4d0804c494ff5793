package dev.hopmail.core.roster.protocol;

import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Right;
import java.util.Map;

/** The steps of a restore, in their order. A supervisor takes them in any era, and needs no quorum for them. */
public sealed interface StagingRequest extends Request {
    /** From this level on, servers stand still before an era is announced. */
    int PROMISE_LEVEL = 7;

    @Override
    default Right right() {
        return Right.RECOVER;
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

    /** Readies a {@link Promise}, which those servers are to give. Their addresses are by name. */
    @Tag(115)
    @Since(PROMISE_LEVEL)
    record Draft(long era, Map<String, String> servers) implements StagingRequest {}

    /** Once every folder is sealed. The server serves nothing, across restarts too, until that era or a later one begins, or this is withdrawn. */
    @Tag(116)
    @Since(PROMISE_LEVEL)
    record Promise(long era) implements StagingRequest {}

    /** Gives the era up. Never sent after a {@link Redeem}. */
    @Tag(117)
    @Since(PROMISE_LEVEL)
    record Withdraw(long era) implements StagingRequest {}

    /** Once all have promised. As {@link Announce}, unless the server has promised a later restore. */
    @Tag(118)
    @Since(PROMISE_LEVEL)
    record Redeem(long era) implements StagingRequest {}

    /** Begins the era at a server that had stopped already, and so gave no promise. */
    @Tag(114)
    record Announce(long era) implements StagingRequest {}
}
