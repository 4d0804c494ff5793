package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The roster's part in a rolling upgrade: it notes who runs what, and raises the level once everyone can follow. */
final class UpgradeDesk {
    private static final Comparator<Release> OLDEST_FIRST = Comparator.comparingInt(Release::newest)
            .thenComparing(Release::name)
            .thenComparingInt(Release::oldest);

    private final GroupContext<RosterRecord> context;
    // By this leader, and perhaps not yet committed. A process that has just gone back must not count as upgraded.
    private final Map<Identity, RosterRecord.Runs> proposed = new HashMap<>();

    private int following;

    UpgradeDesk(GroupContext<RosterRecord> context) {
        this.context = context;
    }

    /** A new cluster, and one from before there were levels, has nothing to go back to, and takes the newest level. */
    void lead(RosterState state) {
        proposed.clear();
        following = 0;
        Levels levels = context.env().levels();
        if (state.releases.level == 0 && levels.known() == 0) {
            boolean fresh = !state.founded() || state.map().era() == 0;
            context.propose(
                    new RosterRecord.LevelReached(fresh ? levels.release().newest() : levels.current()));
        }
    }

    /** On every member. A roster that a restore has taken back follows its servers, since a level never falls. */
    void tick(RosterState state) {
        Levels levels = context.env().levels();
        if (state.releases.level <= levels.release().newest()) {
            // Otherwise this server was left out, and its links are about to end.
            levels.learn(state.releases.level);
        }
        if (context.leading() && levels.known() > state.releases.level && levels.known() > following) {
            following = levels.known();
            context.propose(new RosterRecord.LevelReached(following));
        }
    }

    void reported(RosterState state, Identity process, Release release) {
        if (!release.equals(latest(state, process))) {
            RosterRecord.Runs runs = new RosterRecord.Runs(process, release);
            proposed.put(process, runs);
            context.propose(runs);
        }
    }

    private Release latest(RosterState state, Identity process) {
        RosterRecord.Runs runs = proposed.get(process);
        return runs == null ? state.releases.of(process) : runs.release();
    }

    private List<RosterAnswer.Running> everyone(RosterState state) {
        ClusterMap map = state.map();
        return Stream.concat(
                        map.servers().stream().map(server -> running(state, Identity.Role.SERVER, server.name())),
                        map.hosts().stream().map(host -> running(state, Identity.Role.HOST, host.name())))
                .toList();
    }

    private RosterAnswer.Running running(RosterState state, Identity.Role role, String name) {
        return new RosterAnswer.Running(name, role == Identity.Role.SERVER, latest(state, new Identity(role, name)));
    }

    RosterAnswer.Upgrade summary(RosterState state) {
        List<RosterAnswer.Running> all = everyone(state);
        List<RosterAnswer.Installed> installed = new ArrayList<>();
        all.stream()
                .collect(Collectors.groupingBy(
                        RosterAnswer.Running::release, () -> new TreeMap<>(OLDEST_FIRST), Collectors.toList()))
                .forEach((release, those) -> {
                    int servers = (int)
                            those.stream().filter(RosterAnswer.Running::server).count();
                    installed.add(new RosterAnswer.Installed(release, servers, those.size() - servers, names(those)));
                });
        int offered = all.stream()
                .filter(RosterAnswer.Running::server)
                .mapToInt(server -> server.release().newest())
                .reduce(state.releases.level, Math::max);
        int behind = (int)
                all.stream().filter(each -> each.release().newest() < offered).count();
        return new RosterAnswer.Upgrade(state.releases.level, offered, behind, installed);
    }

    RosterAnswer.Processes list(RosterState state, RosterRequest.ListProcesses request) {
        int limit = Math.clamp(request.limit(), 1, RosterRequest.ListProcesses.MOST);
        List<RosterAnswer.Running> rest = everyone(state).stream()
                .filter(each ->
                        each.release().newest() < request.below() && each.key().compareTo(request.after()) > 0)
                .sorted(Comparator.comparing(RosterAnswer.Running::key))
                .toList();
        return new RosterAnswer.Processes(rest.stream().limit(limit).toList(), rest.size() > limit);
    }

    /** {@code up} has the servers that answer. One that does not may have gone back since it last did. */
    void finalise(Decision decision, RosterRequest.Finalize order, Set<String> up) {
        int level = order.level();
        if (level <= decision.state.releases.level) {
            return;
        }
        List<RosterAnswer.Running> all = everyone(decision.state);
        Set<String> without = Set.copyOf(order.without());
        requireKnown(order.without(), all);
        List<RosterAnswer.Running> unready = all.stream()
                .filter(each -> !each.release().speaks(level) || (each.server() && !up.contains(each.name())))
                .toList();
        Map<Boolean, List<RosterAnswer.Running>> awaited = unready.stream()
                .filter(each -> !without.contains(each.name()))
                .collect(Collectors.partitioningBy(each -> each.release().speaks(level)));
        refuseFor(awaited.getOrDefault(false, List.of()), "have not reported a release of level " + level, "Upgrade");
        refuseFor(awaited.getOrDefault(true, List.of()), "do not answer, and may have gone back", "Start");
        requireMajorities(decision.state.map(), unready);
        if (!context.env().levels().release().speaks(level)) {
            throw refusal(
                    context.server() + " leads the roster and is too old for level " + level + ". Upgrade or stop it");
        }
        decision.records.add(new RosterRecord.LevelReached(level));
        decision.audit("finalize", "level " + level, unready.isEmpty() ? "" : "without " + names(unready));
    }

    private static void requireKnown(List<String> names, List<RosterAnswer.Running> all) {
        Set<String> known = all.stream().map(RosterAnswer.Running::name).collect(Collectors.toSet());
        List<String> unknown =
                names.stream().filter(name -> !known.contains(name)).toList();
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException("there is no server or host named " + Names.summary(unknown));
        }
    }

    private static void refuseFor(List<RosterAnswer.Running> those, String why, String remedy) {
        if (!those.isEmpty()) {
            throw refusal("these " + why + ": " + names(those) + ". " + remedy
                    + " them, or name them with --without, which shuts out each for as long as it is too old");
        }
    }

    private static void requireMajorities(ClusterMap map, List<RosterAnswer.Running> unready) {
        List<String> servers = unready.stream()
                .filter(RosterAnswer.Running::server)
                .map(RosterAnswer.Running::name)
                .toList();
        for (ClusterMap.Group group : map.groups()) {
            List<String> lost = servers.stream().filter(group::runsOn).toList();
            if (!lost.isEmpty() && 2 * lost.size() >= group.members().size()) {
                throw refusal(group.label() + " would have no majority without " + Names.summary(lost));
            }
        }
    }

    private static HopmailException refusal(String why) {
        return new HopmailException(Problem.CONFLICT, "the upgrade is not finalised, since " + why);
    }

    private static String names(List<RosterAnswer.Running> those) {
        return Names.summary(those.stream().map(RosterAnswer.Running::name).toList());
    }

    static void addAlerts(RosterState state, List<DepotStatus.Alert> alerts) {
        List<String> refused = state.releases.tooOld();
        // One that was left out may lead for a moment.
        int level = Math.min(state.releases.level, Release.CURRENT.newest());
        if (!refused.isEmpty()) {
            alerts.add(new DepotStatus.Alert(
                    "release-too-old",
                    Names.summary(refused),
                    "refused by a cluster at level " + level + ": install release "
                            + Release.firstOf(level).name() + " there. See: hopmail upgrade list --behind"));
        }
    }
}
