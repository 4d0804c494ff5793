package dev.hopmail.core.group;

import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.log.MembershipGoal;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.SiteRule;
import dev.hopmail.core.log.SiteStanding;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Failovers;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Tells a member's log who should be in its group. After a failover that leaves out the other site, which it no longer hears. */
public final class SiteFence {
    /** The kind of the alert while the other site is fenced. */
    public static final String ONE_SITE = "one-site";
    /** The kind of the alert while the other site catches up. */
    public static final String REJOINING = "site-rejoining";
    /** A member at the other site that has been silent for less may well be running. */
    public static final long SILENCE_NANOS = 2_000_000_000L;

    private final GroupContext<?> context;
    private final ReplicatedLog log;
    private final Failovers failovers;
    private FailoverHistory followed = FailoverHistory.NONE;
    private Sites sites = Sites.NONE;
    private String lastHeard = "";
    private long heardNanos;

    SiteFence(GroupContext<?> context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
        this.failovers = context.env().eras().failovers();
    }

    /** After each change of the map. */
    void aim() {
        followed = failovers.history();
        sites = context.topology().sites();
        List<String> members = context.topology().members(context.group());
        List<String> serving = sites.at(followed.alone(), members);
        log.aimFor(new MembershipGoal(
                serving.isEmpty() ? members : serving,
                context.topology().map().version(),
                Objects.requireNonNull(context.topology().group(context.group()))
                        .moving(),
                Layout.leavesHeadroom(context.topology().serversWithDepots())
                        && !context.topology().district(context.group()).isEmpty(),
                new SiteRule(
                        sites.byServer(),
                        followed.alone().isEmpty() ? null : followed.latest(),
                        followed.lastRejoined())));
    }

    @SuppressWarnings("ReferenceEquality")
    void followNews() {
        if (failovers.history() != followed) {
            aim();
        }
    }

    /** Whether the log may hear that member. */
    boolean admits(String member) {
        if (!sites.exist()) {
            return true;
        }
        followNews();
        String theirs = sites.of(member);
        if (theirs.isEmpty() || theirs.equals(sites.of(context.server()))) {
            return true;
        }
        lastHeard = member;
        heardNanos = context.env().nanos();
        return followed.alone().isEmpty();
    }

    SiteAnswer.Member report() {
        boolean lately = context.env().nanos() - heardNanos < SILENCE_NANOS;
        return new SiteAnswer.Member(context.group(), log.siteStanding(), context.leading(), lately ? lastHeard : "");
    }

    /** Worded alike in every group, so that a status shows it once. */
    Stream<Alert> alerts() {
        Failover latest = followed.latest();
        if (latest == null || !sites.exist() || !context.leading()) {
            return Stream.empty();
        }
        String other = sites.otherThan(latest.site());
        if (!latest.rejoined()) {
            return Stream.of(new Alert(
                    ONE_SITE,
                    latest.site(),
                    "only " + latest.site() + " serves, since a failover. Mail is acknowledged with no copy at " + other
                            + ", and each group needs both its servers here. Once " + other
                            + " runs again: hopmail rejoin"));
        }
        SiteStanding standing = log.siteStanding();
        return sites.at(other, standing.voters()).isEmpty()
                ? Stream.of(new Alert(
                        REJOINING,
                        latest.site(),
                        other + " is catching up, and until then some mail is acknowledged with no copy there."
                                + " To wait for that: hopmail rejoin"))
                : Stream.empty();
    }
}
