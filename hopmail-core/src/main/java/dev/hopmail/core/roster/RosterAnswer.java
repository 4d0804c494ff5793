package dev.hopmail.core.roster;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.codec.Tag;
import java.util.List;

/** Answers to a {@link RosterRequest} or a {@link SupervisorRequest}. */
public sealed interface RosterAnswer extends Answer {
    /**
     * The stored bundles, oldest first.
     *
     * @param previous the version that was active before this one, or 0
     */
    @Tag(50)
    record Bundles(List<Bundle> bundles, long active, long previous) implements RosterAnswer {}

    @Tag(51)
    record Piece(Bundle bundle, int index, byte[] bytes) implements RosterAnswer {}

    /** What a join token was kept for. */
    @Tag(52)
    record Joined(byte[] sealed) implements RosterAnswer {}

    /** A number that differs with each start of the server's process. */
    @Tag(53)
    record Boot(long boot) implements RosterAnswer {}

    /** The hosts that match each filter in turn. A long answer covers only the first filters. */
    @Tag(54)
    record Hosts(List<List<String>> lists) implements RosterAnswer {}
}
