package dev.hopmail.core.call;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Right;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Requests for a supervisor, a member or a group's leader. */
public sealed interface ServerRequest extends Request {
    @Override
    default Right right() {
        return switch (this) {
            case AskMembers ask -> ask.events() ? Right.READ : Right.STATUS;
            case GetMap _, GetMapUpdate _, GetMapVersion _, GetStatus _ -> Right.STATUS;
            case ListResidents _, ListParcels _, ReadPage _, GetAudit _, ReadAudit _, GetEvents _ -> Right.READ;
            case RecordsWait _ -> Right.SEND;
            case ListApprovals _ -> Right.APPROVE;
            case TrustDisk _, CommitRevocations _ -> Right.ADMINISTER;
            case FindDistrict _, FindDepots _ -> Right.SERVE;
        };
    }

    @Override
    default Need need() {
        return switch (this) {
            case ListResidents list -> list.query().need(list.query().filter().prefix());
            case RecordsWait word -> new Need.Named(right(), word.agent());
            // Its answer has only what the caller's grants cover.
            case ListApprovals _ -> new Need.Anywhere(right());
            // A page's random number comes only with a read that was allowed.
            case ListParcels _, ReadPage _ -> new Need.Anywhere(right());
            default -> Request.super.need();
        };
    }

    /** Of a supervisor. Answered with the map, or with {@code Done} if it has nothing newer than {@code have}. */
    @Tag(1)
    record GetMap(long have) implements ServerRequest {}

    /** Of a supervisor. Answered with {@link ServerAnswer.MapNews}. */
    @Tag(230)
    record GetMapUpdate(MapStamp have) implements ServerRequest {}

    /** Of a supervisor: the version of its own map. */
    @Tag(231)
    record GetMapVersion() implements ServerRequest {}

    /** Of a supervisor: {@link GetEvents} or else {@link GetStatus}, of its members of those groups. */
    @Tag(232)
    record AskMembers(List<Integer> groups, boolean events) implements ServerRequest {}

    /** Of a supervisor, by a host. */
    @Tag(2)
    record FindDistrict() implements ServerRequest {}

    /**
     * Of a supervisor, by a host that has landmarks of those depots. Answered with {@link ServerAnswer.Depots}. A host that the map
     * lacks is given the first depot instead, which counts such hosts.
     */
    @Tag(175)
    @Since(District.Former.LEVEL)
    record FindDepots(List<Integer> depots) implements ServerRequest {}

    /** Of any member. */
    @Tag(3)
    record GetStatus() implements ServerRequest {}

    /**
     * Of any member: the operator's override of the restart rule. Of a supervisor: the operator's word that the cluster is new,
     * so that its disks are rightly empty. A request of a later level could not say that, since a new cluster has no level yet.
     *
     * @param boot from the member's status, or the supervisor's. A later boot refuses, since it may have another disk
     * @param acceptLoss even if the member knows that it has lost part of its log
     */
    @Tag(4)
    record TrustDisk(long boot, boolean acceptLoss) implements ServerRequest {}

    /**
     * Asks for the first agents in name order after {@code after}.
     *
     * @param namesOnly describes none, and leaves out Hopmail's own, for which no mail is meant
     */
    record ListAgents(String after, int limit, AgentFilter filter, AgentInfo.@Nullable Phase phase, boolean namesOnly) {
        /** Empty filters match anything. */
        public ListAgents(
                String after, int limit, String prefix, String type, String host, AgentInfo.@Nullable Phase phase) {
            this(after, limit, new AgentFilter(prefix, type, host, "", Map.of()), phase, false);
        }

        public static ListAgents names(String after, int limit, AgentFilter filter) {
            return new ListAgents(after, limit, Objects.requireNonNull(filter), null, true);
        }

        /** The same, for that many after another name. */
        public ListAgents from(String name, int most) {
            return new ListAgents(name, most, filter, phase, namesOnly);
        }

        Need need(String names) {
            return new Need.Over(Right.READ, names, filter.region(), filter.host());
        }

        public boolean covers(String name) {
            return name.compareTo(after) > 0 && name.startsWith(filter.prefix());
        }
    }

    /** Of a depot's leader: its part of a listing, and who has left since it counted that many {@code departures}. */
    @Tag(5)
    record ListResidents(ListAgents query, long departures) implements ServerRequest {}

    /** Of the leader of a depot or a home: the agents in the parcels that it is sending. */
    @Tag(16)
    record ListParcels() implements ServerRequest {}

    /** Of the leader of a depot or the roster: operators' latest actions. */
    @Tag(6)
    record GetAudit() implements ServerRequest {}

    /** Of the same leaders: the entries after that many. Answered with {@link ServerAnswer.AuditRun}. */
    @Tag(160)
    @Since(8)
    record ReadAudit(long after, int limit) implements ServerRequest {}

    /** Of a depot's leader. Answered with {@link ServerAnswer.Approvals}. */
    @Tag(164)
    @Since(8)
    record ListApprovals() implements ServerRequest {}

    /** Of a group's leader. Answered with {@code Done} once its log counts that many of the map's revocations. */
    @Tag(237)
    @Since(7)
    record CommitRevocations(int count) implements ServerRequest {}

    /**
     * Of any group's leader, which raises an alert: the caller's records for that agent have had no answer.
     *
     * @param waitedMicros how long their last call took to time out, or 0 now that one has been answered
     */
    @Tag(238)
    @Since(8)
    record RecordsWait(String source, String agent, long waitedMicros) implements ServerRequest {}

    /** Of any member: the events that it has recorded lately. */
    @Tag(7)
    record GetEvents() implements ServerRequest {}

    /** Of the leader that answered with {@link AgentAnswer.LargeState}. */
    @Tag(15)
    record ReadPage(long copy, int index) implements ServerRequest {}
}
