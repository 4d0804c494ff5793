package dev.hopmail.core.cluster;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roster's state, as every server and client holds it. Within an era, a higher version replaces a lower.
 *
 * @param agentTypes every type that can be created: those built in and those of the active bundle
 * @param bundle the active code bundle's version, or 0. A roll-back lowers it.
 * @param retiring servers that are handing their groups over, and leave the map once they have
 * @param revoked identities as {@link #revocationOf} writes them
 * @param replaceAfterSeconds how long a server stays down before a spare replaces it; 0 for never
 * @param era the {@link Era}'s number. 0 in data of an earlier release, until its roster has taken one.
 * @param restores those that led to this era, the oldest first
 * @param policy null until the first grant. {@link #rules} is never null
 * @param canary null unless a share of the agents is trying another bundle
 */
public record ClusterMap(
        String cluster,
        long version,
        List<Server> servers,
        List<Group> groups,
        List<Host> hosts,
        List<String> agentTypes,
        long bundle,
        List<String> retiring,
        List<String> revoked,
        int replaceAfterSeconds,
        @Since(5) long era,
        @Since(5) List<Restore> restores,
        @Since(5) Quorums quorums,
        @Since(5) List<CreationGrant> grants,
        @Since(Canary.LEVEL) @Nullable Canary canary,
        @Since(8) @Nullable Policy policy) {
    public static final int ROSTER = 0;
    public static final int DEFAULT_REPLACE_AFTER_SECONDS = 600;
    // An entry of the revoked that bars nobody, since a drill works at the level of whatever backup it is given.
    private static final String DRILL = "drill:";
    // Another, since a new cluster's map is needed before the cluster has a level.
    private static final String TWO_SITES = "layout:" + Sites.LAYOUT;

    /** A map of a cluster's first era. */
    public ClusterMap(
            String cluster,
            long version,
            List<Server> servers,
            List<Group> groups,
            List<Host> hosts,
            List<String> agentTypes,
            long bundle,
            List<String> retiring,
            List<String> revoked,
            int replaceAfterSeconds) {
        this(
                cluster,
                version,
                servers,
                groups,
                hosts,
                agentTypes,
                bundle,
                retiring,
                revoked,
                replaceAfterSeconds,
                Era.FIRST,
                List.of(),
                Quorums.AS_PLACED,
                List.of(),
                null,
                null);
    }

    /** A map in which nothing is retiring or revoked. */
    public ClusterMap(
            String cluster,
            long version,
            List<Server> servers,
            List<Group> groups,
            List<Host> hosts,
            List<String> agentTypes,
            long bundle) {
        this(
                cluster,
                version,
                servers,
                groups,
                hosts,
                agentTypes,
                bundle,
                List.of(),
                List.of(),
                DEFAULT_REPLACE_AFTER_SECONDS);
    }

    /** The entry of {@link #revoked} that bars every certificate of an identity. A client's role does not matter. */
    public static String revocationOf(Identity identity) {
        String kind = switch (identity.role()) {
            case SERVER -> "server:";
            case HOST -> "host:";
            case READ, SEND, ADMIN, GRANTED -> "client:";
        };
        return kind + identity.name();
    }

    /** Every identity that {@link #revoked} bars. */
    public Set<Identity> revokedIdentities() {
        Set<String> entries = Set.copyOf(revoked);
        return revoked.stream()
                .map(entry -> entry.substring(entry.indexOf(':') + 1))
                .flatMap(name -> Arrays.stream(Identity.Role.values()).map(role -> new Identity(role, name)))
                .filter(identity -> entries.contains(revocationOf(identity)))
                .collect(Collectors.toSet());
    }

    /** The names of the servers that {@link #revoked} bars. */
    public List<String> revokedServers() {
        return revokedNames(Identity.Role.SERVER);
    }

    public List<String> removedHosts() {
        return revokedNames(Identity.Role.HOST);
    }

    private List<String> revokedNames(Identity.Role role) {
        return revokedAfter(revocationOf(new Identity(role, "")));
    }

    private List<String> revokedAfter(String kind) {
        return revoked.stream()
                .filter(entry -> entry.startsWith(kind))
                .map(entry -> entry.substring(kind.length()))
                .toList();
    }

    /** Whether its servers only rehearse a restore, beside the cluster in use. */
    public boolean drill() {
        return revoked.contains(DRILL);
    }

    public ClusterMap asDrill(boolean drill) {
        return marked(DRILL, drill);
    }

    /** Whether it was made with the layout of {@link Sites}. */
    public boolean twoSites() {
        return revoked.contains(TWO_SITES);
    }

    public ClusterMap asTwoSites(boolean twoSites) {
        return marked(TWO_SITES, twoSites);
    }

    private ClusterMap marked(String mark, boolean present) {
        List<String> entries = new ArrayList<>(revoked);
        entries.remove(mark);
        if (present) {
            entries.add(mark);
        }
        return copy(draft -> draft.revoked = List.copyOf(entries));
    }

    /** Whether everything is on one machine, so that no placement can survive its loss. */
    public boolean trial() {
        String machine = servers.getFirst().machine();
        return servers.stream().allMatch(server -> server.machine().equals(machine))
                && hosts.stream().allMatch(host -> host.machine().equals(machine));
    }

    /** A map's components, while some are being changed. */
    private final class Draft {
        long version = version();
        List<Server> servers = servers();
        List<Group> groups = groups();
        List<Host> hosts = hosts();
        List<String> agentTypes = agentTypes();
        long bundle = bundle();
        List<String> retiring = retiring();
        List<String> revoked = revoked();
        int replaceAfterSeconds = replaceAfterSeconds();
        long era = era();
        List<Restore> restores = restores();
        Quorums quorums = quorums();
        List<CreationGrant> grants = grants();

        @Nullable
        Canary canary = canary();

        @Nullable
        Policy policy = policy();

        ClusterMap finish() {
            return new ClusterMap(
                    cluster,
                    version,
                    servers,
                    groups,
                    hosts,
                    agentTypes,
                    bundle,
                    retiring,
                    revoked,
                    replaceAfterSeconds,
                    era,
                    restores,
                    quorums,
                    grants,
                    canary,
                    policy);
        }
    }

    private ClusterMap copy(Consumer<Draft> change) {
        Draft draft = new Draft();
        change.accept(draft);
        return draft.finish();
    }

    /** This map under another version. */
    public ClusterMap numbered(long newVersion) {
        return copy(draft -> draft.version = newVersion);
    }

    /** This map with another {@link #replaceAfterSeconds}. */
    public ClusterMap replacingAfter(int seconds) {
        return copy(draft -> draft.replaceAfterSeconds = seconds);
    }

    /** This map with another goal for its groups. */
    public ClusterMap with(Quorums wanted) {
        return copy(draft -> draft.quorums = wanted);
    }

    /** This map with other grants. */
    public ClusterMap granting(List<CreationGrant> granted) {
        return copy(draft -> draft.grants = granted);
    }

    public Policy rules() {
        return policy == null ? Policy.NONE : policy;
    }

    ClusterMap withPolicy(@Nullable Policy other) {
        return copy(draft -> draft.policy = other);
    }

    /** This map with that policy, unless its own is newer. */
    public ClusterMap withNewer(Policy other) {
        return other.version() > rules().version() ? copy(draft -> draft.policy = other) : this;
    }

    /** How many members each group has, or will have once a change of size has ended. */
    public int groupSize() {
        return quorums.size() != 0
                ? quorums.size()
                : groups.getFirst().members().size();
    }

    /** This map on other servers, of which none is retiring. */
    public ClusterMap reseated(
            List<Server> newServers, List<Group> newGroups, List<Host> newHosts, List<String> barred) {
        return withLists(newServers, newGroups, newHosts, List.of(), barred);
    }

    /** This map with other lists, as in a {@link MapEdit}. */
    public ClusterMap withLists(
            List<Server> newServers,
            List<Group> newGroups,
            List<Host> newHosts,
            List<String> nowRetiring,
            List<String> barred) {
        return copy(draft -> {
            draft.servers = newServers;
            draft.groups = newGroups;
            draft.hosts = newHosts;
            draft.retiring = nowRetiring;
            draft.revoked = barred;
        });
    }

    /** This map with another active bundle. */
    public ClusterMap withCode(List<String> types, long newBundle) {
        return copy(draft -> {
            draft.agentTypes = types;
            draft.bundle = newBundle;
        });
    }

    public ClusterMap withCanary(@Nullable Canary next) {
        return copy(draft -> draft.canary = next);
    }

    /** The version that this agent should run. */
    public long bundleOf(String agent) {
        return canary != null && canary.includes(agent) ? canary.version() : bundle;
    }

    /** Above any count that the future which the last restore took back can have reached. 0 if there was no restore. */
    public long restoreStamp() {
        return restores.isEmpty()
                ? 0
                : TimeUnit.MILLISECONDS.toMicros(restores.getLast().era());
    }

    /** This map in another era, with the restores that led to that. */
    public ClusterMap inEra(long newEra, List<Restore> ancestry) {
        return copy(draft -> {
            draft.era = newEra;
            draft.restores = ancestry;
        });
    }

    /**
     * This map in the era that a restore of it begins. Its version outranks every map of earlier eras too, since hosts and
     * clients keep a list of revoked servers with no more than that. It has no canary, which servers of any level can then be told.
     */
    public ClusterMap after(Restore restore) {
        return inEra(
                        restore.era(),
                        Stream.concat(restores.stream(), Stream.of(restore)).toList())
                .withCanary(null)
                .numbered(Math.max(version + 1, restore.era() * 1000));
    }

    /** Its era, as a greeting states it. */
    public Era statedEra() {
        return new Era(era, !restores.isEmpty() && restores.getLast().era() == era);
    }

    /** The servers and hosts of each machine. */
    public Map<String, List<String>> namesByMachine() {
        Map<String, List<String>> names = new LinkedHashMap<>();
        servers.forEach(server ->
                names.computeIfAbsent(server.machine(), _ -> new ArrayList<>()).add(server.name()));
        hosts.forEach(host ->
                names.computeIfAbsent(host.machine(), _ -> new ArrayList<>()).add(host.name()));
        return names;
    }

    /** The groups that may hold anything. */
    public List<Group> usedGroups() {
        return groups.stream().filter(group -> !group.unused()).toList();
    }

    /** Where a newcomer can ask for the map. */
    public List<String> seeds() {
        return Sites.of(this).alternating(servers).stream().map(Server::address).toList();
    }

    /**
     * A process that runs members of groups.
     *
     * @param site the building in its region, or empty if its machine shares one with no other server's
     */
    public record Server(
            String name,
            String address,
            String region,
            String machine,
            @Since(5) String site) {
        public Server(String name, String address, String region, String machine) {
            this(name, address, region, machine, "");
        }
    }

    /**
     * A replicated log.
     *
     * @param members servers, the preferred leader first
     * @param founders its members when it was created. Anyone else who starts with an empty disk waits to hear from the
     *     leader, so that joiners can never found a second log.
     * @param leaving former members, which keep running until the log has committed their removal
     * @param joining members that are not yet known to vote
     * @param unused true only of a depot that has never been given a host. It holds nothing, so nobody need wait for it.
     * @param former servers that left it with no other such group. They are still for groups of its kind, and are no spares
     */
    public record Group(
            int id,
            Kind kind,
            List<String> members,
            List<String> founders,
            List<String> leaving,
            @Since(5) List<String> joining,
            @Since(UNUSED_LEVEL) boolean unused,
            @Since(9) List<String> former) {
        public static final int UNUSED_LEVEL = 7;

        public Group(
                int id,
                Kind kind,
                List<String> members,
                List<String> founders,
                List<String> leaving,
                List<String> joining) {
            this(id, kind, members, founders, leaving, joining, false, List.of());
        }

        public Group(int id, Kind kind, List<String> members, List<String> founders, List<String> leaving) {
            this(id, kind, members, founders, leaving, List.of());
        }

        /** A new group. */
        public Group(int id, Kind kind, List<String> members) {
            this(id, kind, members, members, List.of());
        }

        public boolean runsOn(String server) {
            return members.contains(server) || leaving.contains(server);
        }

        /** Whether its log may still have other voters than its members. */
        public boolean moving() {
            return !leaving.isEmpty() || !joining.isEmpty();
        }

        /** This group on its way to other members. */
        public Group movingTo(List<String> next) {
            List<String> gone = Stream.concat(leaving.stream(), members.stream())
                    .filter(server -> !next.contains(server))
                    .toList();
            List<String> come = next.stream()
                    .filter(server -> joining.contains(server) || !members.contains(server))
                    .toList();
            return new Group(id, kind, next, founders, gone, come, unused, former);
        }

        /** This group once its log's configuration is exactly its members. */
        public Group settled() {
            return new Group(id, kind, members, founders, List.of(), List.of(), unused, former);
        }

        public Group withUnused(boolean nowUnused) {
            return new Group(id, kind, members, founders, leaving, joining, nowUnused, former);
        }

        public Group withFormer(List<String> servers) {
            return new Group(id, kind, members, founders, leaving, joining, unused, servers);
        }

        /** Every server that it shows to be for groups of its kind, whether or not that holds one now. */
        public Stream<String> pool() {
            return Stream.of(members, leaving, founders, former).flatMap(List::stream);
        }

        /** Its name for people, such as {@code depot 5}. */
        public String label() {
            return kind == Kind.ROSTER ? "roster" : kind.name().toLowerCase(Locale.ROOT) + " " + id;
        }
    }

    /** What a group's log holds. */
    public enum Kind {
        ROSTER,
        HOME,
        DEPOT
    }

    /**
     * A host's unfinished change of district.
     *
     * @param from the depot that it is leaving
     * @param version of the map that began it, which tells it from the host's other moves
     * @param optional the roster began it by itself, and calls it off if it gets stuck
     * @param cutOff the host has been seen to run without reaching its new depot
     */
    public record Move(
            int from,
            long version,
            boolean optional,
            @Since(CUT_OFF_LEVEL) boolean cutOff) {
        public static final int CUT_OFF_LEVEL = 7;
    }

    /**
     * A process that runs agents, in the district of one depot.
     *
     * @param move null once it has all its agents there
     * @param rewired rises whenever the register takes a device from it
     * @param lost the {@link DeviceMask} of those devices, or 0 if they may be any
     */
    public record Host(
            String name,
            String region,
            String machine,
            int depot,
            boolean draining,
            @Since(5) @Nullable Move move,
            @Since(REWIRED_LEVEL) long rewired,
            @Since(9) long lost) {
        public static final int REWIRED_LEVEL = 7;

        /** One that is not moving. */
        public Host(String name, String region, String machine, int depot, boolean draining) {
            this(name, region, machine, depot, draining, null, 0, 0);
        }

        public Host movingTo(int newDepot, long mapVersion, boolean optional) {
            Move begun = new Move(depot, mapVersion, optional, false);
            return new Host(name, region, machine, newDepot, draining, begun, rewired, lost);
        }

        public Host withMove(Move changed) {
            return new Host(name, region, machine, depot, draining, changed, rewired, lost);
        }

        /** The depot that it is leaving, or 0. */
        public int movingFrom() {
            return move == null ? 0 : move.from();
        }

        /** That of its {@link Move}, or 0. */
        public long moveVersion() {
            return move == null ? 0 : move.version();
        }

        public Host inDistrict(int newDepot) {
            return new Host(name, region, machine, newDepot, draining, null, rewired, lost);
        }

        public Host withDraining(boolean nowDraining) {
            return new Host(name, region, machine, depot, nowDraining, move, rewired, lost);
        }

        /** With a mark from another map, which may stand for any device. */
        public Host rewiredAt(long mark) {
            return mark > rewired ? rewiredAt(mark, DeviceMask.ALL) : this;
        }

        /** Once it has lost the devices of that {@link DeviceMask} too. */
        public Host rewiredAt(long mark, long devices) {
            long all = lostDevices() | devices;
            return new Host(
                    name,
                    region,
                    machine,
                    depot,
                    draining,
                    move,
                    Math.max(rewired, mark),
                    all == DeviceMask.ALL ? 0 : all);
        }

        public long lostDevices() {
            return rewired == 0 ? DeviceMask.NONE : lost == 0 ? DeviceMask.ALL : lost;
        }
    }
}
