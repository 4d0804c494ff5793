package dev.hopmail.core.roster.state;

import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.Hold;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.source.SpoolLife;
import dev.hopmail.core.store.Footprint;
import java.util.List;

/** What the roster's log holds: the leader's decisions, already checked. */
public sealed interface RosterRecord {
    /** The first map, which the first leader takes from its own server. */
    @Tag(1)
    record Founded(ClusterMap map) implements RosterRecord {}

    /**
     * A change to the map, which does not grow with the fleet. Servers, groups and hosts replace those of the same name
     * or id, or are added.
     *
     * @param retiring servers that start to retire
     * @param revoked new entries. A server or a host whose identity is among them leaves the map.
     */
    @Tag(2)
    record Edited(
            List<ClusterMap.Server> servers,
            List<ClusterMap.Group> groups,
            List<ClusterMap.Host> hosts,
            List<String> retiring,
            List<String> revoked)
            implements RosterRecord {
        public static Edited ofServer(ClusterMap.Server server) {
            return new Edited(List.of(server), List.of(), List.of(), List.of(), List.of());
        }

        public static Edited ofHosts(List<ClusterMap.Host> hosts) {
            return new Edited(List.of(), List.of(), hosts, List.of(), List.of());
        }

        public static Edited ofRevoked(List<String> revoked) {
            return new Edited(List.of(), List.of(), List.of(), List.of(), revoked);
        }
    }

    /** Whether those hosts drain only because they are being shut down, so that starting again ends it. */
    @Tag(3)
    record Stopping(List<String> hosts, boolean stopping) implements RosterRecord {}

    /**
     * A join token.
     *
     * @param attempt of the caller that used it, or 0
     */
    @Tag(4)
    record Token(String ticket, String subject, byte[] sealed, long expiresMicros, long attempt)
            implements RosterRecord {
        public long footprint() {
            return Footprint.ENTRY + Footprint.ofPayload(ticket.length() + subject.length(), sealed.length);
        }
    }

    @Tag(5)
    record Uploaded(String sha256, int index, byte[] bytes) implements RosterRecord {}

    @Tag(6)
    record Stored(Bundle bundle) implements RosterRecord {}

    /**
     * That version becomes active once hosts have fetched it. 0 calls that off.
     *
     * @param orders the counts of the orders that have asked for it, and fail if it is called off
     */
    @Tag(60)
    record Staged(long version, List<Long> orders) implements RosterRecord {
        public static final Staged NONE = new Staged(0, List.of());
    }

    /** Makes room for an upload: drops the other uploads, and the versions that no rollback needs. */
    @Tag(14)
    record Cleared(String upload) implements RosterRecord {}

    @Tag(7)
    record Activated(long version) implements RosterRecord {}

    /**
     * A canary has begun, widened or ended. An alert tells of that until {@code alertMicros}.
     *
     * @param judgedRejections the total on which its earlier steps passed
     */
    @Tag(61)
    @Since(Canary.LEVEL)
    record CanaryChanged(
            CanaryStatus status,
            long alertMicros,
            @Since(Canary.HARM_LEVEL) long judgedRejections) implements RosterRecord {
        public CanaryChanged(CanaryStatus status, long alertMicros) {
            this(status, alertMicros, 0);
        }
    }

    @Tag(8)
    record Audited(AuditEntry entry) implements RosterRecord {}

    /** Only in snapshots, where it comes last: the map, and what the records above do not restore. */
    @Tag(9)
    record Restored(ClusterMap map, List<String> builtInTypes, long previousBundle) implements RosterRecord {}

    /** Whether that server is still to be given its share of the members. */
    @Tag(10)
    record Owed(String server, boolean owed) implements RosterRecord {}

    /** A new goal for the groups' size and nearness. */
    @Tag(70)
    record QuorumsChosen(Quorums quorums) implements RosterRecord {}

    /** All that sources may create from now on. */
    @Tag(110)
    record Granted(List<CreationGrant> grants) implements RosterRecord {}

    @Tag(160)
    @Since(8)
    record PolicySet(Policy policy) implements RosterRecord {}

    /** Only in snapshots. */
    @Tag(161)
    @Since(8)
    record AuditDropped(long count) implements RosterRecord {}

    /** A bridge's new note. An empty text removes it. */
    @Tag(215)
    @Since(8)
    record BridgeNoted(String key, String text) implements RosterRecord {}

    /** Whether hosts change district by themselves. */
    @Tag(90)
    record Balancing(boolean on) implements RosterRecord {}

    /** Whether that depot, which was founded for an added server, is still to be given its share of the hosts. */
    @Tag(91)
    record Filling(int depot, boolean filling) implements RosterRecord {}

    /** The depot that shed that host under load and is to have it back, or 0 for none. */
    @Tag(92)
    record Lent(String host, int by) implements RosterRecord {}

    /** The server that was relieved of that group's lead and is to have it back, or empty for none. */
    @Tag(93)
    @Since(8)
    record Displaced(int group, String server) implements RosterRecord {}

    /**
     * That server has been relieved of a lead. The roster's own lead may move with it, so its leader's memory would not do.
     *
     * @param relapses how often in a row it has proved slow again
     * @param overloaded whether its processor could not carry a depot
     */
    @Tag(94)
    @Since(8)
    record Relieved(String server, long micros, int relapses, boolean overloaded) implements RosterRecord {}

    /** That server has lost a member for staying behind. */
    @Tag(95)
    @Since(9)
    record Shunned(String server, long micros) implements RosterRecord {}

    /** What the planner did. */
    @Tag(96)
    @Since(9)
    record PlanAudited(AuditEntry entry) implements RosterRecord {}

    /** What a host did to itself. */
    @Tag(11)
    record HostAudited(AuditEntry entry) implements RosterRecord {}

    /** Only a host's first {@link SpoolLife} is kept. */
    @Tag(12)
    record Described(
            String host, HostProfile profile, @Since(9) long life) implements RosterRecord {
        public Described(String host, HostProfile profile) {
            this(host, profile, SpoolLife.NONE);
        }
    }

    /** Gives devices to a host in the register, or takes them off it if the host is empty. */
    @Tag(40)
    record Assigned(String host, List<String> devices) implements RosterRecord {}

    /** In a snapshot, the {@link Handovers}. */
    @Tag(42)
    @Since(9)
    record HandedOn(long[] masks) implements RosterRecord {}

    /** The register has its first entries. */
    @Tag(41)
    record RegisterOpened() implements RosterRecord {}

    /**
     * An operator's order has been decided.
     *
     * @param count of the orders so far, with this one
     * @param problem the name of the {@code Problem} that it was refused with, or empty if it was obeyed
     */
    @Tag(13)
    record Ordered(long count, long token, String problem, String detail) implements RosterRecord {}

    /** The newest cut of any backup, which began at that time by the roster's clock. */
    @Tag(50)
    record BackedUp(long era, long cut, long micros, long alertAfterSeconds) implements RosterRecord {}

    /** Homes may send agents to these depots from now on. */
    @Tag(57)
    @Since(7)
    record DepotsMet(List<Integer> depots) implements RosterRecord {}

    /** Data from before there were eras takes its first. */
    @Tag(30)
    record EraTaken(long era) implements RosterRecord {}

    @Tag(31)
    record Locking(LockRecord record) implements RosterRecord {}

    /** A restore has ended all tokens. Versions of the map and of bundles go on above those that were lost. */
    @Tag(20)
    record Resumed(long stamp) implements RosterRecord {}

    /** From now on the cluster may write and send that format. */
    @Tag(250)
    record LevelReached(int level) implements RosterRecord {}

    /** What a server or a host was last seen to run. */
    @Tag(251)
    record Runs(Identity process, Release release) implements RosterRecord {}

    /** {@code changes} counts those to the book of holds, with this one. Only a snapshot has {@code past} ones. */
    @Tag(200)
    @Since(8)
    record HoldsChanged(long changes, List<Hold> placed, List<String> released, PastHolds.Image past)
            implements RosterRecord {}
}
