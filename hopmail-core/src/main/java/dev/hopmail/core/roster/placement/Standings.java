package dev.hopmail.core.roster.placement;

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
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** How each server compares with the fleet, and how much it leads. Loads are in percent of an average depot. */
final class Standings {
    // Slow is twice the median server's delay, and sound is one and a half times. The gap keeps leaders from swinging.
    private static final long SLOW_MARGIN_NANOS = 5_000_000;
    private static final long SOUND_MARGIN_NANOS = 3_000_000;
    /** In percent of a machine's time, unless the median server loses half as much. That is one core of four. */
    static final int MUCH_STOLEN = 25;

    // On real machines, late messages rose as these powers of a server's load, and of its share of withheld time.
    private static final double LOAD_POWER = 2.5;
    private static final double STOLEN_POWER = 7.5;

    /** One processor is clearly slower than another if work takes it this many times as long. */
    private static final double SLOWER = 1.4;
    /** A new leader works off a backlog for this long, and so does a district that was dark. */
    private static final long TRIAL_NANOS = SECONDS.toNanos(20);
    /** A handover or an election shows in the reports within this time. */
    static final long HANDOVER_NANOS = SECONDS.toNanos(3);
    /** A leader may watch its first member for 10 s. One that does not lead after that is not counted on. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(13);

    private static final long RESCUED_NANOS = SECONDS.toNanos(10);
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
    /** What three servers in four match. Most servers must lead, so only the last few can be spared. */
    private final long commonProbeNanos;

    private final long medianStolen;
    /** Whether most servers have just started. */
    final boolean cold;
    /** Whether an overload has lately filled most of a small cluster's lines. The longest queue then only shows who sent most. */
    private final boolean congested;
    /** Of the median depot. */
    private final double busyPerTurn;
    /** How many depots each server has to lead, or 1. */
    private final double depotsEach;

    private final int capacity;
    private final Map<Integer, Integer> groupLoads = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Integer> joined = new HashMap<>();
    // By server: what it leads or is to lead, and the part of that which is there to stay.
    private final Map<String, Integer> loads = new HashMap<>();
    private final Map<String, Integer> seated = new HashMap<>();

    Standings(Survey survey) {
        this.survey = survey;
        Topology topology = survey.topology();
        int servers = topology.serversWithDepots();
        large = Layout.leavesHeadroom(servers);
        medianNanos = median(Survey.Server::highNanos);
        medianLastingNanos = median(Survey.Server::lastingNanos);
        medianDiskNanos = median(Survey.Server::diskNanos);
        medianProbeNanos = median(Survey.Server::probeNanos);
        medianStolen = Math.max(median(Survey.Server::stolenPercent), median(Survey.Server::stolenLatestPercent));
        commonProbeNanos = quantile(Survey.Server::probeNanos, 0.75);
        cold = median(server -> server.cold() ? 1 : 0) == 1;
        long behind = survey.depots().values().stream()
                .filter(depot -> depot.behindAge() < HostMoves.RECOVERY_NANOS)
                .count();
        congested = !large
                && median(Survey.Server::peakNanos) > QUEUE_NANOS
                && 2 * behind > survey.depots().size();
        double depots = topology.depots().stream()
                .filter(id -> !topology.district(id).isEmpty())
                .count();
        depotsEach = Math.max(1, depots / Math.max(1, servers));
        // A small cluster has no idle server, so there a server must be able to lead for two.
        capacity = (int) ((large ? 150 : 250) * depotsEach);
        long allWork =
                survey.depots().values().stream().mapToLong(Survey.Depot::work).sum();
        survey.servers().forEach((name, server) -> server.leads().forEach(group -> leaders.put(group, name)));
        for (Group group : topology.map().groups()) {
            Survey.Depot depot = survey.depots().get(group.id());
            // Half by its hosts, since a district that is idle now will not always be.
            double hosts = (double) topology.district(group.id()).size()
                    / Math.max(1, topology.map().hosts().size());
            double work = allWork > 0 && depot != null ? (double) depot.work() / allWork : hosts;
            double load = switch (group.kind()) {
                case DEPOT -> 50 * depots * (hosts + work);
                case HOME -> HOMES_LOAD * depots / topology.homes().size();
                case ROSTER -> 0;
            };
            boolean idle = depot != null && depot.dark() && depot.darkenedAge() > RESCUED_NANOS;
            groupLoads.put(group.id(), idle ? 1 : (int) Math.max(1, Math.round(load)));
            count(group, 1);
        }
        double[] depotsCosts = survey.depots().values().stream()
                .filter(depot -> depot.current() && depot.turns() > 0)
                .mapToDouble(depot -> (double) depot.busy() / depot.turns())
                .sorted()
                .toArray();
        busyPerTurn = depotsCosts.length == 0 ? 0 : depotsCosts[depotsCosts.length / 2];
    }

    /** Whether most of its hosts are missing, or may have gone with its first member. */
    private boolean dark(Group group) {
        return survey.depots().containsKey(group.id())
                && (survey.depot(group.id()).dark()
                        || (!up(group.members().getFirst()) && survey.settledAge(group.id()) < HANDOVER_NANOS));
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

    /** How many times as long as that it takes for the same work, or 1. */
    private double probe(String name, long againstNanos) {
        return measured(name) && server(name).probeNanos() > 0 && againstNanos > 0
                ? Math.max(1, (double) server(name).probeNanos() / againstNanos)
                : 1;
    }

    private double slowedBy(long stolenPercent) {
        return Math.max(1, (101.0 - medianStolen) / (101 - stolenPercent));
    }

    long stolen(String name) {
        return measured(name) ? server(name).mostStolenPercent() : 0;
    }

    /** The same for a depot's leader by its turns, if they clearly show more, or else 0. They may be dear in themselves, so that is seldom tried. */
    double costOfTurns(Group group) {
        Survey.Depot depot = survey.depot(group.id());
        String leader = leader(group);
        // A cold leader does not say how busy it is, and an outage brings work that is no turns.
        boolean telling = large
                && !cold
                && busyPerTurn > 0
                && depot.turns() > 0
                && depot.hot()
                && survey.settledAge(group.id()) > HANDOVER_NANOS
                && Math.min(depot.darkenedAge(), depot.outageAge()) > TRIAL_NANOS
                && loadBeside(leader, group) < NO_DEPOT
                && depot.overloadAge() > MemberMoves.LOAN_NANOS;
        double cost = depot.busy() / (depot.turns() * busyPerTurn * slowedBy(stolen(leader)));
        return telling && !starved(leader) && cost > SLOWER * probe(leader, medianProbeNanos) ? cost : 0;
    }

    /** How many times the median server's harm its processor may do to mail, by the worst that it has lately shown. */
    double handicap(String name) {
        return handicap(name, server(name).overloaded() ? SLOWER : 0, stolen(name));
    }

    /** The same, with that {@link #costOfTurns} and that much of its time withheld. */
    double handicap(String name, double turns, long stolenPercent) {
        return Math.pow(probe(name, medianProbeNanos), LOAD_POWER) * starvation(turns, stolenPercent);
    }

    /** The part that slows the leader's own thread, and so a copy too. A probe says less of that. */
    double starvation(double turns, long stolenPercent) {
        return Math.pow(Math.max(1, turns) * slowedBy(stolenPercent), STOLEN_POWER);
    }

    /** The harm that a group adds to a fit server with that other load, for each average depot's worth of its own. */
    double crowding(int beside, Group group) {
        // The roster and empty depots do not feel others' load, and a handover would only hold a rescue up.
        double others = load(group) > 1 && !dark(group) ? beside / (100 * depotsEach) : 0;
        double own = Math.max(load(group), NO_DEPOT) / (100 * depotsEach);
        double harm = (Math.pow(others + own, LOAD_POWER) - Math.pow(others, LOAD_POWER)) / own;
        // A small cluster's servers all have to lead, so there it only breaks ties.
        return large ? harm : harm / 50;
    }

    /** Whether its processor is too slow for it to be kept as an heir. */
    boolean feeble(String name) {
        return measured(name)
                && (server(name).overloaded()
                        || probe(name, commonProbeNanos) > SLOWER
                        || server(name).stolenPercent() > Math.max(MUCH_STOLEN, 2 * medianStolen));
    }

    /** Whether much of its time has been withheld for seconds. */
    boolean starved(String name) {
        return measured(name) && server(name).stolenNowPercent() > Math.max(MUCH_STOLEN, 2 * medianStolen);
    }

    /** Whether it is too early to judge that depot by how busy its leader is, which is new or has a guest that is to move on. */
    boolean unsettled(int depot, String leader) {
        int passing = loads.getOrDefault(leader, 0) - seated.getOrDefault(leader, 0);
        return large && (survey.settledAge(depot) < TRIAL_NANOS || passing >= NO_DEPOT);
    }

    /** Where its lead is to stay: with its first member, unless that is down or has not taken it in time. */
    String seat(Group group) {
        String first = group.members().getFirst();
        boolean expected = group.joining().contains(first)
                || !first.equals(survey.topology().members(group.id()).getFirst())
                || survey.settledAge(group.id()) < PATIENCE_NANOS;
        return up(first) && expected ? first : leader(group);
    }

    private void count(Group group, int sign) {
        Stream.of(group.members().getFirst(), leader(group))
                .distinct()
                .forEach(server -> loads.merge(server, sign * load(group), Integer::sum));
        seated.merge(seat(group), sign * seatedLoad(group), Integer::sum);
    }

    /** Nobody makes room for a lead that has yet to arrive, or for a depot that will soon be empty. Homes had better make way. */
    private int seatedLoad(Group group) {
        boolean stays = seat(group).equals(leader(group)) && !dark(group);
        return stays ? load(group) / (group.kind() == Kind.HOME ? 2 : 1) : 0;
    }

    /** Notes a planned change. */
    void moved(Group old, Group next) {
        count(old, -1);
        leaders.putIfAbsent(old.id(), old.members().getFirst());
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

    /** What that server leads or is to lead, apart from that group. */
    int loadBeside(String server, Group group) {
        boolean counted =
                server.equals(leader(group)) || server.equals(group.members().getFirst());
        return loads.getOrDefault(server, 0) - (counted ? load(group) : 0);
    }

    /** The part of that which is there to stay. */
    int seatedBeside(String server, Group group) {
        return seated.getOrDefault(server, 0) - (server.equals(seat(group)) ? seatedLoad(group) : 0);
    }

    /** Whether that server could lead that group, and {@code more} load too. */
    boolean hasRoom(String server, Group group, int more) {
        int others = loadBeside(server, group) + more;
        return others < NO_DEPOT || others + load(group) <= capacity;
    }

    boolean measured(String name) {
        return medianNanos != Survey.UNMEASURED && up(name) && server(name).delayNanos() != Survey.UNMEASURED;
    }

    boolean up(String name) {
        return survey.servers().containsKey(name);
    }

    /** A clear case shows within seconds. A narrow one takes a minute's reports, and must still show. */
    boolean slow(String name) {
        return judged(name)
                && (server(name).cold()
                        ? gross(name)
                        : twofold(server(name).delayNanos(), medianNanos)
                                || (twofold(server(name).lastingNanos(), medianLastingNanos) && !quick(name)));
    }

    /** Whether it is slow by four times the median server's delay. */
    boolean gross(String name) {
        return judged(name) && server(name).delayNanos() > Math.max(4 * medianNanos, medianNanos + SLOW_MARGIN_NANOS);
    }

    private boolean judged(String name) {
        return measured(name) && server(name).delayNanos() > 0 && !congested;
    }

    /** Whether it is so slow, or has been for so long, that a member is worth moving. Among many shared machines, slowness passes. */
    boolean worthACopy(String name) {
        return (slow(name) && (!large || twofold(server(name).chronicNanos(), medianLastingNanos)))
                || (gross(name) && !server(name).cold());
    }

    /** Whether it has been less than sound for minutes. */
    boolean middling(String name) {
        return up(name) && !near(server(name).chronicNanos(), medianLastingNanos);
    }

    /** Whether it cannot be expected to lead a depot soon. */
    boolean unfit(String name) {
        return worthACopy(name) || feeble(name);
    }

    /** Whether it has just started, and most others have not. */
    boolean restarted(String name) {
        return up(name) && server(name).cold() && !cold;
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

    private boolean quick(String name) {
        return near(server(name).highNanos(), medianNanos);
    }

    boolean weak(String name) {
        return up(name) && !server(name).weakness().isEmpty();
    }

    /** A leader would leave a slow disk by itself. Among many servers, some slow one always has a few good seconds. */
    boolean sound(String name) {
        return available(name)
                && !restarted(name)
                && !server(name).resting()
                && quick(name)
                && server(name).diskNanos() <= 2 * medianDiskNanos
                && (!large || near(server(name).lastingNanos(), medianLastingNanos));
    }

    /** Whether it may be given a lead at all. */
    boolean available(String name) {
        return measured(name)
                && !slow(name)
                && !weak(name)
                && !survey.topology().map().retiring().contains(name);
    }

    Survey.Server server(String name) {
        return Objects.requireNonNull(survey.servers().get(name));
    }

    String figures(String name) {
        return name + " delays a commit by " + millis(server(name).highNanos()) + " ms ("
                + server(name).parts() + "), against " + millis(medianNanos) + " ms on the median server";
    }

    String slowness(String name, double costOfTurns) {
        double cost = Math.max(probe(name, medianProbeNanos), costOfTurns);
        return name + " has " + stolen(name) + "% of its time withheld, and takes " + Math.round(10 * cost) / 10.0
                + " times as long for its work as the median server";
    }

    static String millis(long nanos) {
        return String.valueOf(Math.round(nanos / 1e5) / 10.0);
    }

    /** The measured servers, the quickest first. */
    List<ServerAnswer.Standing> ranking() {
        List<ServerAnswer.Standing> ranking = new ArrayList<>();
        List<String> names = new ArrayList<>(survey.servers().keySet());
        names.removeIf(name -> !measured(name));
        names.sort(Comparator.comparingLong(name -> server(name).lastingNanos()));
        for (String name : names) {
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
