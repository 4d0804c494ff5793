package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** How each server compares with the fleet, and how much it leads. Loads are in percent of an average depot. */
final class Standings {
    // Slow is twice the median server's delay, and sound is one and a half times. The gap keeps leaders from swinging.
    private static final long SLOW_MARGIN_NANOS = 5_000_000;
    private static final long SOUND_MARGIN_NANOS = 3_000_000;
    /** A relieved server looks quick, so it waits before it leads again: longer after each relapse. */
    private static final List<Integer> REST_SECONDS = List.of(0, 100, 300, 600);
    /** A processor that could not carry a depot will not soon be faster. */
    static final long OVERLOAD_REST_NANOS = HOURS.toNanos(1);
    // Against the probe that three servers in four match. Most servers must lead, so only the last few can be spared.
    private static final double FEEBLE = 1.4;
    private static final double STRONG = 1.2;
    // In percent of a machine's time, unless the median server loses half or two thirds as much.
    private static final int MUCH_STOLEN = 25;
    private static final int LITTLE_STOLEN = 17;

    // The same for the last few seconds. A spell of the first nearly always lasts, and makes most of a leader's mail
    // late.
    private static final int STARVED = 40;
    private static final int STARVED_IF_BEHIND = 30;

    /** Two depots, for the seconds that a copy takes. */
    private static final int STOPOVER_CAPACITY = 250;
    /** One processor is clearly slower than another if work takes it this many times as long. */
    static final double SLOWER = 1.4;
    /** A lost region's agents add about this much to every other depot. */
    private static final double SURGE = 1.25;
    /** A new leader works off a backlog, with code that may not be compiled yet. */
    private static final long TRIAL_NANOS = SECONDS.toNanos(20);

    private static final long QUEUE_NANOS = 20_000_000;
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
    private final long medianProbeNanos;
    private final long commonProbeNanos;
    private final long medianStolen;
    /** Whether most servers have just started. */
    private final boolean cold;
    /** Whether an overload has lately filled most of a small cluster's lines. The longest queue then only shows who sent most. */
    private final boolean congested;
    // Of the median depot. The second is as on the median processor.
    private final double busyPerTurn;
    private final double busyPerLoad;
    private final int capacity;
    private final Map<Integer, Integer> groupLoads = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Integer> loads = new HashMap<>();
    private final Map<String, Integer> joined = new HashMap<>();

    /** By group, the newcomer that is to lead it after a stopover. */
    private final Map<Integer, String> awaited = new HashMap<>();

    Standings(Survey survey) {
        this.survey = survey;
        Topology topology = survey.topology();
        int servers = topology.serversWithDepots();
        large = Layout.leavesHeadroom(servers);
        medianNanos = median(Survey.Server::highNanos);
        medianLastingNanos = median(Survey.Server::lastingNanos);
        medianDiskNanos = median(Survey.Server::diskNanos);
        medianProbeNanos = median(Survey.Server::probeNanos);
        medianStolen = median(Survey.Server::stolenPercent);
        commonProbeNanos = quantile(Survey.Server::probeNanos, 0.75);
        cold = 2
                        * survey.servers().values().stream()
                                .filter(Survey.Server::cold)
                                .count()
                > survey.servers().size();
        congested = !large
                && median(Survey.Server::peakNanos) > QUEUE_NANOS
                && 2
                                * survey.depots().values().stream()
                                        .filter(depot -> depot.behindAge() < HostMoves.RECOVERY_NANOS)
                                        .count()
                        > survey.depots().size();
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
            await(group, survey.balance().usualLeader(group));
            count(group, 1);
        }
        busyPerTurn = medianOfDepots(group -> busyPerTurn(survey.depot(group.id())));
        busyPerLoad = medianOfDepots(group -> survey.depot(group.id()).busy() / cost(leader(group)) / load(group));
    }

    private long median(ToLongFunction<Survey.Server> figure) {
        return quantile(figure, 0.5);
    }

    /** The fleet is unmeasured until most of its servers are. */
    private long quantile(ToLongFunction<Survey.Server> figure, double share) {
        long[] sorted = survey.servers().values().stream()
                .filter(server -> server.delayNanos() != Survey.UNMEASURED)
                .mapToLong(figure)
                .sorted()
                .toArray();
        return 2 * sorted.length > survey.servers().size() ? sorted[(int) (sorted.length * share)] : Survey.UNMEASURED;
    }

    private double medianOfDepots(ToDoubleFunction<Group> figure) {
        double[] sorted = survey.topology().map().groups().stream()
                .filter(group ->
                        survey.knows(group.id()) && survey.depot(group.id()).turns() > 0)
                .mapToDouble(figure)
                .sorted()
                .toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    private static double busyPerTurn(Survey.Depot depot) {
        return (double) depot.busy() / Math.max(1, depot.turns());
    }

    /** How many times as long as the median server it takes for the same work, by its probe and the time withheld from it. */
    double cost(String name) {
        return large && measured(name)
                ? probe(name, medianProbeNanos)
                        * (101 - medianStolen)
                        / (101 - server(name).stolenPercent())
                : 1;
    }

    private double probe(String name, long againstNanos) {
        return large && measured(name) && server(name).probeNanos() > 0 && againstNanos > 0
                ? (double) server(name).probeNanos() / againstNanos
                : 1;
    }

    /** The same for that depot's leader, by its turns. They may be dear in themselves, but a probe may miss what slows them. */
    double costOfTurns(Survey.Depot depot) {
        return busyPerTurn > 0 && depot.turns() > 0 ? busyPerTurn(depot) / busyPerTurn : 1;
    }

    /** Whether its processor is too slow for a depot. */
    boolean feeble(String name) {
        return large
                && measured(name)
                && (server(name).overloaded()
                        || probe(name, commonProbeNanos) > FEEBLE
                        || server(name).stolenPercent() > Math.max(MUCH_STOLEN, 2 * medianStolen));
    }

    /** Whether so much of its time is being withheld that it can neither carry a depot nor copy one quickly. */
    boolean starved(String name, boolean behind) {
        return large
                && measured(name)
                && server(name).stolenNowPercent() >= Math.max(behind ? STARVED_IF_BEHIND : STARVED, 2 * medianStolen);
    }

    /** Whether more than the usual time is withheld from it, now or lately. That passes within minutes. */
    boolean robbed(String name) {
        return stolen(name) > Math.max(LITTLE_STOLEN, medianStolen * 3 / 2);
    }

    long stolen(String name) {
        return Math.max(server(name).stolenPercent(), server(name).stolenNowPercent());
    }

    /** Whether that server could lead that depot for a while, even beside another. It need only beat a starved one. */
    boolean canShelter(String name, Group group) {
        return available(name)
                && !slow(name)
                && !feeble(name)
                && !robbed(name)
                && loadBeside(name, group) + load(group) <= STOPOVER_CAPACITY;
    }

    /** The same, for good. */
    boolean canTakeIn(String name, Group group) {
        return canShelter(name, group) && !resting(name) && hasRoom(name, group, 0) && carries(name, group);
    }

    /** Whether it leads a depot that is on its way to a newcomer. */
    boolean shelters(String name) {
        return awaited.keySet().stream()
                .anyMatch(id -> survey.topology().members(id).getFirst().equals(name));
    }

    /** Whether it is too early to judge that depot by how busy its leader is. A small cluster's servers have all led before. */
    boolean newlyLed(int depot) {
        return large && survey.depot(depot).ledAge() < TRIAL_NANOS;
    }

    /** A group counts for its first member, and also for another that leads meanwhile. */
    private void count(Group group, int sign) {
        loads.merge(group.members().getFirst(), sign * load(group), Integer::sum);
        if (!leader(group).equals(group.members().getFirst())) {
            loads.merge(leader(group), sign * load(group), Integer::sum);
        }
        if (awaited.containsKey(group.id())) {
            loads.merge(awaited.get(group.id()), sign * load(group), Integer::sum);
        }
    }

    private void await(Group group, String owed) {
        // A copy to a dead server does not end, so nothing may wait for it.
        boolean awaits = large
                && up(owed)
                && group.joining().contains(owed)
                && !owed.equals(group.members().getFirst());
        awaited.compute(group.id(), (_, _) -> awaits ? owed : null);
    }

    /** Notes a planned change. */
    void moved(Group old, PlacementPlanner.Step step) {
        Group next = step.next();
        count(old, -1);
        await(next, Objects.requireNonNullElse(step.displaced(), ""));
        String first = next.members().getFirst();
        // A newcomer takes a while to lead.
        if (!next.joining().contains(first) && !old.members().getFirst().equals(first)) {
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
        boolean counted = server.equals(leader(group))
                || server.equals(group.members().getFirst())
                || server.equals(awaited.get(group.id()));
        return loads.getOrDefault(server, 0) - (counted ? load(group) : 0);
    }

    /** Whether that server could lead that group, and {@code more} load too. */
    boolean hasRoom(String server, Group group, int more) {
        int others = loadBeside(server, group) + more;
        return others < NO_DEPOT || (others + load(group)) * Math.max(1, cost(server) / STRONG) <= capacity;
    }

    boolean canLead(String server, Group group) {
        return sound(server) && hasRoom(server, group, 0) && carries(server, group);
    }

    /** Whether its processor is an ordinary one, or would do for that depot even in a surge. Loads hold through an outage. */
    boolean carries(String name, Group group) {
        double busy = SURGE * busyPerLoad * cost(name) * (loadBeside(name, group) + load(group));
        return group.kind() != Kind.DEPOT
                || (!feeble(name)
                        && probe(name, commonProbeNanos) <= STRONG
                        && !robbed(name)
                        && (cost(name) <= STRONG || busy < HostMoves.HOT));
    }

    /**
     * The same for a member, when the group's first is slow. Rests keep a load that slows any leader from going round. A small
     * cluster has few to choose from, so there they do not hold up one that has borne its load, and is slowed by something else.
     */
    boolean canRelieve(String member, Group group) {
        if (large) {
            return canLead(member, group);
        }
        String first = group.members().getFirst();
        return looksSound(member)
                && (!resting(member) || !twofold(server(first).trialNanos(), medianNanos))
                // Room is a share of the cluster's work, so nobody has any for a depot that does most of it.
                && (hasRoom(member, group, 0) || member.equals(leader(group)) || gross(first));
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
                && !congested
                && (server(name).cold()
                        ? gross(name)
                        : twofold(server(name).delayNanos(), medianNanos)
                                || (twofold(server(name).lastingNanos(), medianLastingNanos) && !quick(server(name))));
    }

    /** Whether it is slow by four times the median server's delay. */
    boolean gross(String name) {
        return measured(name)
                && !congested
                && server(name).delayNanos() > Math.max(4 * medianNanos, medianNanos + SLOW_MARGIN_NANOS);
    }

    /** Whether it has been slow for minutes. Among many shared machines some are slow at any time, and that passes. */
    boolean chronic(String name) {
        return slow(name) && (!large || twofold(server(name).chronicNanos(), medianLastingNanos));
    }

    /** Whether it is so slow, or has been for so long, that a member is worth moving. */
    boolean worthACopy(String name) {
        return chronic(name) || (gross(name) && !server(name).cold());
    }

    /** Whether it has been less than sound for minutes. */
    boolean middling(String name) {
        return up(name) && !near(server(name).chronicNanos(), medianLastingNanos);
    }

    /** Whether it cannot be expected to lead a depot soon. */
    boolean unfit(String name) {
        return chronic(name) || feeble(name);
    }

    /** Whether it has just started, and most others have not. */
    boolean restarted(String name) {
        return up(name) && server(name).cold() && !cold;
    }

    /** Whether that server may go on leading that group. */
    boolean bears(String name, Group group) {
        return measured(name) && !slow(name) && !feeble(name) && !weak(name) && hasRoom(name, group, 0);
    }

    /** Whether the way from that server to another region is long enough to matter. */
    boolean remote(String name) {
        return twofold(
                server(name).usualAbroadNanos(),
                Math.max(medianNanos, server(name).lastingNanos()));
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
        // A leader would leave a slow disk by itself.
        return available(name) && quick(server(name)) && server(name).diskNanos() <= 2 * medianDiskNanos;
    }

    private boolean available(String name) {
        return measured(name)
                && (cold || !server(name).cold())
                && !weak(name)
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

    String slowness(String name, double cost) {
        return name + " takes " + Math.round(10 * cost) / 10.0 + " times as long for its work as the median server";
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
            int room = sound(name) && !feeble(name) ? Math.max(0, capacity - load) : 0;
            ranking.add(new ServerAnswer.Standing(
                    name,
                    ranking.size() + 1,
                    server(name).lastingNanos() / 1_000,
                    load,
                    room,
                    slow(name) ? figures(name) : feeble(name) ? "its processor is too slow to lead a depot" : ""));
        }
        return ranking;
    }
}
