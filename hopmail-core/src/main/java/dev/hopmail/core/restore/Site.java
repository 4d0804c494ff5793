package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.StagingRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The servers that a restore goes to: those of the newest map that any of them has. */
public final class Site {
    /** A cluster file's map has version 1 in any era, and may be of any age. */
    public static final Comparator<ClusterMap> OLDEST_FIRST = Comparator.<ClusterMap>comparingLong(
                    map -> map.version() > 1 ? map.era() : 0)
            .thenComparingLong(ClusterMap::version);

    private final Connection connection;
    private final ClusterMap filed;
    private final Set<ClusterMap.Server> asked = new HashSet<>();
    private final Map<ClusterMap.Server, RosterAnswer.Standing> answers = new HashMap<>();
    private final Set<String> revoked = new LinkedHashSet<>();
    private final Map<String, Long> rewired = new HashMap<>();
    /** What the roster's leader has said of its log, or null if the roster does not serve. */
    private final BackupAnswer.@Nullable Raised roster;

    /** The servers of every map that it has heard, by name. */
    private final Map<String, ClusterMap.Server> listed = new LinkedHashMap<>();

    private final Set<String> departed = new HashSet<>();

    private ClusterMap map;
    private Set<String> otherSide = Set.of();
    private boolean forked;

    /** Asks the servers of that map, and those that they know of. */
    public Site(Connection connection, ClusterMap known) {
        this.connection = connection;
        this.filed = known;
        this.map = known;
        revoked.addAll(known.revoked());
        list(known);
        ask();
        roster = askRoster();
    }

    private void list(ClusterMap heard) {
        heard.servers().forEach(server -> listed.putIfAbsent(server.name(), server));
        departed.addAll(heard.revokedServers());
    }

    private void ask() {
        while (!asked.containsAll(candidates())) {
            Map<ClusterMap.Server, CompletableFuture<Answer>> calls = new LinkedHashMap<>();
            for (ClusterMap.Server server : candidates()) {
                if (asked.add(server)) {
                    calls.put(server, connection.call(server, Link.SUPERVISOR, new StagingRequest.Survey()));
                }
            }
            calls.forEach(this::hear);
        }
    }

    /** With those that an older map of the era lists and that have not left, which only a second history can have added. */
    private List<ClusterMap.Server> candidates() {
        Topology newest = new Topology(map);
        Stream<ClusterMap.Server> others = answers.values().stream()
                .map(RosterAnswer.Standing::map)
                .filter(each -> each.era() == map.era() && each.version() > 1)
                .flatMap(each -> each.servers().stream())
                .filter(server -> newest.server(server.name()) == null && !departed.contains(server.name()))
                .distinct()
                .sorted(Comparator.comparing(ClusterMap.Server::name));
        return Stream.concat(map.servers().stream(), others).toList();
    }

    private void hear(ClusterMap.Server server, CompletableFuture<Answer> call) {
        try {
            RosterAnswer.Standing standing = (RosterAnswer.Standing) connection.await(call);
            answers.put(server, standing);
            revoked.addAll(standing.map().revoked());
            list(standing.map());
            standing.map().hosts().forEach(host -> rewired.merge(host.name(), host.rewired(), Math::max));
            map = Collections.max(List.of(map, standing.map()), OLDEST_FIRST);
        } catch (HopmailException e) {
            if (e.problem() != Problem.TIMEOUT) {
                throw e;
            }
        }
    }

    private BackupAnswer.@Nullable Raised askRoster() {
        for (ClusterMap.Server server : running()) {
            ClusterMap own = mapOf(server);
            if (own.era() == map.era()
                    && own.version() > 0
                    && own.groups().getFirst().runsOn(server.name())
                    && ofRoster(server, new BackupRequest.DescribeLog()) instanceof BackupAnswer.Extent log
                    && log.leading()
                    && ofRoster(server, new BackupRequest.RaiseCut(0)) instanceof BackupAnswer.Raised committed) {
                return committed;
            }
        }
        return null;
    }

    /** Null if its member is silent or halted. */
    private @Nullable Answer ofRoster(ClusterMap.Server server, BackupRequest request) {
        try {
            return connection.await(connection.call(server, ClusterMap.ROSTER, request));
        } catch (HopmailException e) {
            return null;
        }
    }

    /** What any map that it has heard revokes. Versions do not say which knows more, since emptied servers count anew. */
    List<String> revoked() {
        return List.copyOf(revoked);
    }

    /** As the running servers have them now. */
    HoldAnswer.Known holds() {
        return KnownHolds.recall(connection, this, otherSide);
    }

    List<String> shunned() {
        return connection.shunned();
    }

    /** That host, with the last loss of a device that any server knows of. */
    ClusterMap.Host withRewiring(ClusterMap.Host host) {
        return host.rewiredAt(rewired.getOrDefault(host.name(), 0L));
    }

    /** Whether a roster serves that has come from that entry of that era's, and so knows every revocation since. */
    boolean rosterContinues(long era, Pedigree.Mark entry) {
        if (roster == null || map.era() != era) {
            String wanted = succession(era) + (entry.known() ? entry.founding() + ":" : "");
            return roster != null && map.revoked().stream().anyMatch(each -> each.startsWith(wanted));
        }
        return (!entry.known() || roster.founding() == entry.founding())
                && !roster.pedigree().relationTo(entry).lacks();
    }

    /** The entry of {@link ClusterMap#revoked} that says that a map has every revocation of the roster that serves, if one does. */
    List<String> succession() {
        return roster == null ? List.of() : List.of(succession(map.era()) + roster.founding() + ":");
    }

    private static String succession(long era) {
        return "after:" + era + ":";
    }

    /** Whether its era is that one, or has come from that cut of it or a later one. */
    boolean descendsFrom(long era, long cut) {
        return map.era() == era
                || map.restores().stream().anyMatch(restore -> restore.fromEra() == era && restore.cut() >= cut);
    }

    /** Servers that have lost their disks know only their cluster files. If they are that map's, it says who else is. */
    void learnFrom(ClusterMap restored, Remains remains) {
        otherSide = remains.otherSide();
        forked = remains.rosterForked();
        if (forked && restored.era() == map.era() && !Collections.disjoint(restored.servers(), map.servers())) {
            list(restored);
            map = restored;
            return;
        }
        if (!Collections.disjoint(restored.servers(), map.servers())) {
            list(restored);
            if (OLDEST_FIRST.compare(restored, map) > 0) {
                map = restored;
                ask();
            }
        }
        if (filedMayBeLater(restored) && filed.servers().containsAll(running())) {
            map = filed;
        }
    }

    /**
     * A file's version says nothing. But servers leave by revocation, so one that the maps have not heard of
     * came after them, unless a restore has forgotten it.
     */
    private boolean filedMayBeLater(ClusterMap restored) {
        Set<String> gone = new HashSet<>(restored.revokedServers());
        gone.addAll(map.revokedServers());
        return filed.servers().stream()
                .anyMatch(server -> !map.servers().contains(server) && !gone.contains(server.name()));
    }

    public ClusterMap map() {
        return map;
    }

    /** The servers of {@link #map} that have answered. */
    public List<ClusterMap.Server> running() {
        return map.servers().stream().filter(answers::containsKey).toList();
    }

    /** The same, with those that only another history has. */
    List<ClusterMap.Server> heard() {
        return candidates().stream().filter(answers::containsKey).toList();
    }

    /** The policies of the servers whose roster is given up. */
    List<Policy> rivalPolicies() {
        return heard().stream()
                .filter(server -> forked && otherSide.contains(server.name()))
                .map(server -> mapOf(server).rules())
                .toList();
    }

    /** The servers that some map lists, and that a restore neither reaches nor knows to have left. */
    List<ClusterMap.Server> unreached() {
        Topology topology = new Topology(map);
        return Stream.concat(
                        map.servers().stream().filter(server -> !answers.containsKey(server)),
                        listed.values().stream()
                                .filter(server ->
                                        topology.server(server.name()) == null && !departed.contains(server.name())))
                .toList();
    }

    /** All that are {@link #unreached}, if they are enough to serve a group. */
    List<ClusterMap.Server> strays() {
        List<ClusterMap.Server> unreached = unreached();
        return Strays.mayServe(unreached.size(), map) ? unreached : List.of();
    }

    /** The lowest generation among those running servers' certificates. */
    long leastGeneration(List<ClusterMap.Server> servers) {
        return servers.stream()
                .mapToLong(server -> connection.generationOf(server.name()))
                .min()
                .orElse(0);
    }

    /** Whether any map that it has heard lists that server. */
    boolean knows(String server) {
        return listed.containsKey(server);
    }

    /** The names of the servers of {@link #map} that have not answered. */
    public List<String> silent() {
        return map.servers().stream()
                .filter(server -> !answers.containsKey(server))
                .map(ClusterMap.Server::name)
                .toList();
    }

    /** The map that a running server has. */
    ClusterMap mapOf(ClusterMap.Server server) {
        return Objects.requireNonNull(answers.get(server)).map();
    }

    /** Whether that running server must promise to stand still. Otherwise it has stopped already. */
    boolean promises(ClusterMap.Server server) {
        return Objects.requireNonNull(answers.get(server)).promises();
    }

    /** The highest that any server, or any host that dialled one, is in or has been asked to stage. */
    long highestEra() {
        return answers.values().stream()
                .mapToLong(RosterAnswer.Standing::highestEra)
                .reduce(map.era(), Math::max);
    }
}
