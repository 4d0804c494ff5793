package dev.hopmail.core.call;

import dev.hopmail.api.Limits;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Identity;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** General answers, and those to a {@link ServerRequest}. */
public sealed interface ServerAnswer extends Answer {
    @Tag(1)
    record Done() implements ServerAnswer {}

    /** Fails the caller's future with a {@code HopmailException}. */
    @Tag(2)
    record Refused(Problem problem, String detail) implements ServerAnswer {
        public Refused {
            detail = bounded(detail);
        }

        /** A refusal may quote a name of any length, and some are kept. One that quotes an agent's reason stays whole. */
        public static String bounded(String detail) {
            return detail.length() > 4 * Limits.DETAIL_CHARS ? Limits.shortenDetail(detail) : detail;
        }

        public static Refused revoked(Identity caller) {
            return new Refused(Problem.DENIED, "the identity " + caller.name() + " has been revoked");
        }
    }

    @Tag(3)
    record CurrentMap(ClusterMap map) implements ServerAnswer {}

    /** {@code update} is null if the server has nothing newer. */
    @Tag(230)
    record MapNews(@Nullable MapUpdate update) implements ServerAnswer {}

    /** The answers of the members of those groups. The others that were asked did not answer at once. */
    @Tag(232)
    record Accounts(List<Integer> groups, List<MemberStatus> statuses, List<Events> events) implements ServerAnswer {}

    @Tag(4)
    record YourDistrict(District district) implements ServerAnswer {}

    /** Where a host should show its landmarks, and whether the server's map has that host. */
    @Tag(175)
    @Since(District.Former.LEVEL)
    record Depots(List<District.Former> depots, boolean listed) implements ServerAnswer {}

    /**
     * One member's status.
     *
     * @param counters by the name of each {@code Counter}, since this member started; they rise only while it leads
     * @param agents the names that a home knows, or the agents resident in a depot
     * @param depot present while it leads a depot
     * @param roster present while it leads the roster
     * @param passedOver while it leads, why the group's first member is too slow to, or else empty
     * @param awaited while it leads a home, the depots for whose answer its creations wait
     * @param alerts about the calls that it has taken
     */
    @Tag(5)
    record MemberStatus(
            int group,
            String server,
            boolean leading,
            LogStatus log,
            Map<String, Long> counters,
            long agents,
            @Nullable DepotStatus depot,
            @Nullable RosterStatus roster,
            String passedOver,
            List<Integer> awaited,
            @Since(7) List<DepotStatus.Alert> alerts)
            implements ServerAnswer {
        public MemberStatus(
                int group,
                String server,
                boolean leading,
                LogStatus log,
                Map<String, Long> counters,
                long agents,
                @Nullable DepotStatus depot) {
            this(group, server, leading, log, counters, agents, depot, null, "", List.of(), List.of());
        }

        MemberStatus with(DepotStatus other) {
            return new MemberStatus(
                    group, server, leading, log, counters, agents, other, roster, passedOver, awaited, alerts);
        }
    }

    /**
     * What the roster knows of backups, and of what needs an operator after a restore.
     *
     * @param unreportedHosts those that have yet to say what they sent after the backup
     * @param backup null if none was ever taken
     * @param balancing whether it moves hosts by itself
     */
    record RosterStatus(
            int locks,
            int unreportedHosts,
            List<DepotStatus.Alert> alerts,
            @Nullable BackupAge backup,
            boolean balancing,
            @Since(8) List<Standing> standings) {}

    /**
     * How the roster rates a server. Loads are in percent of an average depot.
     *
     * @param rank 1 for the quickest
     * @param delayMicros what its processor and line have added to a commit in the last minute
     * @param room the load that it could still be given
     * @param slow why it is to lead nothing, or empty
     */
    @Since(8)
    record Standing(String server, int rank, long delayMicros, int load, int room, String slow) {}

    /** That of the newest cut of any backup. {@code alertAfterSeconds} is 0 for never. */
    record BackupAge(long seconds, long alertAfterSeconds) {}

    /**
     * A depot's part of a listing, as far as it has read.
     *
     * @param agents describes those that are named, unless only names were asked for
     * @param stoppedAt the last name that it covers, or null if it covers all the rest
     */
    @Tag(6)
    record Agents(
            List<String> names,
            List<AgentInfo> agents,
            List<String> departed,
            @Nullable String stoppedAt) implements ServerAnswer {
        /** Follows every name. */
        public static final String END = String.valueOf(Character.MAX_VALUE).repeat(Limits.NAME_CHARS + 1);

        public String through() {
            return stoppedAt == null ? END : stoppedAt;
        }
    }

    /** {@code departures} counts all the parcels that the group has ever sent, and {@code targets} are the depots that they went to. */
    @Tag(16)
    record Parcels(List<String> agents, long departures, List<Integer> targets) implements ServerAnswer {}

    @Tag(7)
    record Audit(List<AuditEntry> entries, @Since(8) long dropped) implements ServerAnswer {}

    @Tag(161)
    @Since(8)
    record Approvals(ApprovalRequests waiting) implements ServerAnswer {}

    /** Of the {@code total} entries that a group has ever made, those after the first {@code before}. */
    @Tag(160)
    @Since(8)
    record AuditRun(long before, List<AuditEntry> entries, long total) implements ServerAnswer {
        /** It begins with the first that is kept, unless the one that was asked for is among them or comes next. */
        public static AuditRun of(ServerRequest.ReadAudit read, long dropped, Collection<AuditEntry> kept) {
            long total = dropped + kept.size();
            long before = read.after() < dropped || read.after() > total ? dropped : read.after();
            return new AuditRun(
                    before,
                    kept.stream()
                            .skip(before - dropped)
                            .limit(Math.max(0, read.limit()))
                            .toList(),
                    total);
        }
    }

    @Tag(8)
    record Events(List<Event> events) implements ServerAnswer {}
}
