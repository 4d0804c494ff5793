package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.SiteStanding;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import java.util.List;

/** Answers to a {@link SiteRequest}. */
public sealed interface SiteAnswer extends Answer {
    /**
     * One member's part of a report.
     *
     * @param serving whether it leads, and takes work
     * @param heard a member at the other site that it has heard in the last seconds, or empty
     */
    record Member(int group, SiteStanding log, boolean serving, String heard) {}

    /** A server's failovers, and those of its members that have answered. */
    @Tag(94)
    @Since(8)
    record Report(long mapVersion, FailoverHistory history, List<Failover> rumours, List<Member> members)
            implements SiteAnswer {}

    /** The hosts that have answered this server so far. */
    @Tag(99)
    @Since(9)
    record HostsSaid(List<String> pledged, List<String> refused) implements SiteAnswer {}

    /** As in a {@link Failover}. */
    @Tag(95)
    @Since(8)
    record Proofs(String proof, String rivalDigest) implements SiteAnswer {}
}
