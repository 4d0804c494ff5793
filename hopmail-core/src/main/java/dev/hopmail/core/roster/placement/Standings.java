package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** How each server compares with the fleet, and how much it leads. Loads are in percent of an average depot. */
final class Standings {
    // Slow is twice the median server's delay, and sound is one and a half times. The gap keeps leaders from swinging.
    private static final long SLOW_MARGIN_NANOS = 5_000_000;
    private static final long SOUND_MARGIN_NANOS = 3_000_000;
    /** A relieved server looks quick, so it waits before it leads again: longer after each relapse. */
    private static final List<Integer> REST_SECONDS = List.of(0, 100, 300, 600);
    /** All homes together, in percent of all depots. */
    private static final int HOMES_LOAD = 7;
    /** Less than any depot with an average number of hosts. */
    static final int NO_DEPOT = 50;

    /** What has been placed stays until it is this far over, so that loads that waver move nothing. */
    static final int SLACK = 25;

    final boolean large;
    private final Survey survey;
    private final long medianNanos;
    private final long medianLastingNanos;
    private final long medianDiskNanos;
    private final int capacity;
    private final Map<Integer, Integer> groupLoads = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Integer> loads = new HashMap<>();
    private final Map<String, Integer> joined = new HashMap<>();

    Standings(Survey survey) {
        this.survey = survey;
        Topology topology = survey.topology();
        int servers = topology.serversWithDepots();
        large = Layout.leavesHeadroom(servers);
        medianNanos = median(Survey.Server::highNanos);
        medianLastingNanos = median(Survey.Server::lastingNanos);
        medianDiskNanos = median(Survey.Server::diskNanos);
        double depots = topology.depots().stream()
                .filter(id -> !topology.district(id).isEmpty())
                .count();
        // A small cluster has no idle server, so there a server must be able to lead for two.
        capacity = (int) ((large ? 150 : 250) * Math.max(1, depots / Math.max(1, servers)));
        long allWork =
                survey.depots().values().stream().mapToLong(Survey.Depot::work).sum();
        survey.servers().forEach((name, server) -> server.leads().forEach(group -> leaders.put(group, name)));
        for (Group group : topology.map().groups()) {
            // Half by its hosts, since a district that is idle now will not always be.
            double hosts = (double) topology.district(group.id()).size()
                    / Math.max(1, topology.map().hosts().size());
            double work = allWork > 0 && survey.depots().containsKey(group.id())
                    ? (double) survey.depot(group.id()).work() / allWork
                    : hosts;
            double load = switch (group.kind()) {
                case DEPOT -> 50 * depots * (hosts + work);
                case HOME -> HOMES_LOAD * depots / topology.homes().size();
                case ROSTER -> 0;
            };
            groupLoads.put(group.id(), (int) Math.max(1, Math.round(load)));
            count(group, 1);
        }
    }

    /** The fleet is unmeasured until most of its servers are. */
    private long median(ToLongFunction<Survey.Server> figure) {
        long[] sorted = survey.servers().values().stream()
                .filter(server -> server.delayNanos() != Survey.UNMEASURED)
                .mapToLong(figure)
                .sorted()
                .toArray();
        return 2 * sorted.length > survey.servers().size() ? sorted[sorted.length / 2] : Survey.UNMEASURED;
    }

    /** A group counts for its first member, and also for another that leads meanwhile. */
    private void count(Group group, int sign) {
        loads.merge(group.members().getFirst(), sign * load(group), Integer::sum);
        if (!leader(group).equals(group.members().getFirst())) {
            loads.merge(leader(group), sign * load(group), Integer::sum);
        }
    }

    /** Notes a planned change. */
    void moved(Group old, Group next) {
        count(old, -1);
        // A newcomer takes a while to lead.
        if (!next.moving() && !old.members().getFirst().equals(next.members().getFirst())) {
            leaders.remove(old.id());
        }
        count(next, 1);
        next.joining().forEach(server -> joined.merge(server, 1, Integer::sum));
    }

    /** How many groups that server is to join by the changes noted. */
    int joined(String server) {
        return joined.getOrDefault(server, 0);
    }

    String leader(Group group) {
        return leaders.getOrDefault(group.id(), group.members().getFirst());
    }

    int load(Group group) {
        return groupLoads.getOrDefault(group.id(), 0);
    }

    /** What that server leads apart from that group. */
    int loadBeside(String server, Group group) {
        boolean counted =
                server.equals(leader(group)) || server.equals(group.members().getFirst());
        return loads.getOrDefault(server, 0) - (counted ? load(group) : 0);
    }

    /** Whether that server could lead that group, and {@code more} load too. */
    boolean hasRoom(String server, Group group, int more) {
        int others = loadBeside(server, group) + more;
        return others < NO_DEPOT || others + load(group) <= capacity;
    }

    boolean canLead(String server, Group group) {
        return sound(server) && hasRoom(server, group, 0);
    }

    /**
     * The same for a member, when the group's first is slow. Rests keep a load that slows any leader from going round. A small
     * cluster has few to choose from, so there they do not hold up one that has borne its load, and is slowed by something else.
     */
    boolean canRelieve(String member, Group group) {
        if (large) {
            return canLead(member, group);
        }
        return looksSound(member)
                && (!resting(member)
                        || !twofold(server(group.members().getFirst()).trialNanos(), medianNanos))
                && (hasRoom(member, group, 0) || member.equals(leader(group)));
    }

    boolean measured(String name) {
        return medianNanos != Survey.UNMEASURED && up(name) && server(name).delayNanos() != Survey.UNMEASURED;
    }

    boolean up(String name) {
        return survey.servers().containsKey(name);
    }

    /** A clear case shows within seconds. A narrow one takes a minute's reports, and must still show. */
    boolean slow(String name) {
        return measured(name)
                && (twofold(server(name).delayNanos(), medianNanos)
                        || (twofold(server(name).lastingNanos(), medianLastingNanos) && !quick(server(name))));
    }

    private static boolean twofold(long nanos, long median) {
        return nanos > Math.max(2 * median, median + SLOW_MARGIN_NANOS);
    }

    private static boolean near(long nanos, long median) {
        return nanos <= Math.max(median * 3 / 2, median + SOUND_MARGIN_NANOS);
    }

    private boolean quick(Survey.Server server) {
        return near(server.highNanos(), medianNanos);
    }

    boolean weak(String name) {
        return up(name) && !server(name).weakness().isEmpty();
    }

    boolean sound(String name) {
        // Among many servers, some slow one always has a few good seconds.
        return looksSound(name)
                && !resting(name)
                && (!large || near(server(name).lastingNanos(), medianLastingNanos));
    }

    private boolean looksSound(String name) {
        return measured(name)
                && quick(server(name))
                && !weak(name)
                // A leader would leave a slow disk by itself.
                && server(name).diskNanos() <= 2 * medianDiskNanos
                && !survey.topology().map().retiring().contains(name);
    }

    boolean resting(String name) {
        int rest = REST_SECONDS.get(Math.min(server(name).relapses() + (large ? 1 : 0), REST_SECONDS.size() - 1));
        return server(name).relievedAge() <= SECONDS.toNanos(rest);
    }

    Survey.Server server(String name) {
        return Objects.requireNonNull(survey.servers().get(name));
    }

    String figures(String name) {
        return name + " delays a commit by " + millis(server(name).highNanos()) + " ms ("
                + server(name).parts() + "), against " + millis(medianNanos) + " ms on the median server";
    }

    static String millis(long nanos) {
        return String.valueOf(Math.round(nanos / 1e5) / 10.0);
    }

    /** The measured servers, the quickest first. */
    List<ServerAnswer.Standing> ranking() {
        List<ServerAnswer.Standing> ranking = new ArrayList<>();
        for (String name : survey.servers().keySet().stream()
                .filter(this::measured)
                .sorted(Comparator.comparingLong(name -> server(name).lastingNanos()))
                .toList()) {
            int load = loads.getOrDefault(name, 0);
            int room = sound(name) ? Math.max(0, capacity - load) : 0;
            ranking.add(new ServerAnswer.Standing(
                    name,
                    ranking.size() + 1,
                    server(name).lastingNanos() / 1_000,
                    load,
                    room,
                    slow(name) ? figures(name) : ""));
        }
        return ranking;
    }
}
