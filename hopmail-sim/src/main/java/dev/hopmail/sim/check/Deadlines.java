package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges commands' deadlines by true time, for {@link EffectsOnce}. No wrong clock gives a command more time than its agent
 * did, and none is tried once its host's clock shows an instant that is its deadline. It gets less once most of a depot has
 * restarted, or from wrong clocks: any one can end an instant, but a duration needs several.
 */
public final class Deadlines extends Checker {
    // The slowest monotonic clock loses a twentieth.
    private static final double DRIFT = 1.06;
    // Time on a link, and in the socket of a paused process, is not counted.
    private static final long TRANSIT_NANOS = 2 * World.SECOND;
    // A restarted member that has yet to hear the time can still help to commit.
    private static final long LEARNING_NANOS = 5 * World.SECOND;
    // A host carries its correction forward by its monotonic clock, which may run fast.
    private static final long CORRECTION_NANOS = World.SECOND / 2;
    private static final long TOLERANCE_MICROS = 1_000_000;
    // Each reading of a clock drops a fraction of a microsecond.
    private static final long ROUNDING_MICROS = 10;

    private enum Kind {
        INSTANT,
        DURATION
    }

    /** @param lagNanos how far {@code turn.now()} was behind the true start of its turn */
    private record Allowance(Kind kind, long recordedNanos, long beganNanos, long lagNanos, long nanos) {}

    /** A depot's two members at the site that a failover left alone. */
    private record Pair(long failover, int depot, List<String> members) {}

    private final World world;
    // By the number in the command, since a run that is thrown away can give its id to another.
    private final Map<Long, Allowance> proposed = new HashMap<>();
    private final Map<String, Allowance> allowances = new HashMap<>();
    private final Map<String, Long> committedNanos = new HashMap<>();
    // Those of the past too, since a command outlasts moves and a server's removal.
    private final Map<String, SimMachine> machines = new HashMap<>();
    private final Set<SimMachine> hosts = new HashSet<>();
    private final Set<SimMachine> servers = new HashSet<>();
    private final Set<List<String>> memberships = new HashSet<>();
    // Until when each may have been all of its depot.
    private final Map<Pair, Long> aloneUntilNanos = new HashMap<>();
    private @Nullable SimCluster cluster;

    Deadlines(World world) {
        super(world);
        this.world = world;
    }

    public void watch(SimCluster watched) {
        cluster = watched;
    }

    /** A handler has just given a command that long from {@code turn.now()}, which in a slow one is some time ago. */
    public void allowed(long command, long turnBeganNanos, Instant from, long nanos, boolean instant) {
        long claimed = (SimMachine.trueMicros(world) / 1_000 - from.toEpochMilli()) * World.MILLI;
        long lag = claimed - (world.now() - turnBeganNanos);
        noteCluster();
        Kind kind = instant ? Kind.INSTANT : Kind.DURATION;
        proposed.put(command, new Allowance(kind, world.now(), turnBeganNanos, lag, nanos));
    }

    /**
     * The time that must not be past that command's deadline. A duration goes by true time, and a host may be a second off its
     * servers as it records the command and again as it tries it. Only two wrong servers, or one and a host, excuse more.
     */
    long judgedAt(String id, long hostMicros) {
        noteCluster();
        Allowance allowance = allowances.get(id);
        if (clocksWereRight() || (allowance != null && allowance.kind() == Kind.INSTANT)) {
            return hostMicros;
        }
        long bySpread = hostMicros - spreadMicros(machines.values());
        return Math.max(bySpread, SimMachine.trueMicros(world) - misleadingMicros() - 2 * TOLERANCE_MICROS);
    }

    void committed(String id, long command) {
        allowances.compute(id, (_, _) -> proposed.get(command));
        committedNanos.putIfAbsent(id, world.now());
    }

    void attempted(Connector.Command command) {
        String id = command.id();
        noteCluster();
        if (cluster != null && clocksWereRight()) {
            long aheadMicros =
                    ChronoUnit.MICROS.between(Instant.EPOCH, command.clock().instant()) - SimMachine.trueMicros(world);
            require(aheadMicros <= ROUNDING_MICROS, () -> id + " is judged by a time " + aheadMicros + " us ahead");
        }
        Allowance allowance = allowances.get(id);
        long age = world.now() - committedNanos.getOrDefault(id, world.now());
        if (allowance != null) {
            require(
                    age <= allowance.nanos() * DRIFT + TRANSIT_NANOS,
                    () -> id + " was given " + allowance.nanos() + " ns, and tried after " + age);
        }
    }

    /** A handler has been told this. */
    public void heard(Outcome outcome) {
        Allowance allowance = allowances.get(outcome.id());
        if (allowance == null) {
            return;
        } else if (outcome.detail().startsWith(HostFrame.Performed.UNTIMED)) {
            world.reach("command lost its age");
            noteCluster();
            long since = allowance.recordedNanos() - LEARNING_NANOS;
            require(
                    Stream.concat(memberships.stream(), pairsAloneSince(since))
                            .anyMatch(members -> mostRestarted(members, since)),
                    () -> outcome.id() + " lost its age, though no depot has had most of its servers restart");
        } else if (outcome.detail().startsWith(HostFrame.Performed.DEADLINE_PASSED)) {
            noteCluster();
            long lag = allowance.kind() == Kind.DURATION ? 0 : Math.min(allowance.lagNanos(), excusedLagNanos());
            long waited = world.now() - allowance.beganNanos() + lag;
            long least = allowance.kind() == Kind.DURATION
                    ? leastOfDuration(allowance.nanos())
                    : leastWait(allowance.nanos());
            require(
                    waited >= least - (clocksWereRight() ? 2 * World.MILLI : World.SECOND / 4),
                    () -> outcome.id() + " expired after " + waited + " ns of " + allowance.nanos()
                            + ", and no clock has been wrong enough to allow under " + least);
        }
    }

    private void noteCluster() {
        if (cluster == null) {
            return;
        }
        cluster.hosts().forEach(host -> machines.put(host.machine().name(), host.machine()));
        cluster.hosts().forEach(host -> hosts.add(host.machine()));
        for (SimServer server : cluster.servers()) {
            servers.add(server.machine());
            machines.put(server.machine().name(), server.machine());
            server.map().groups().stream()
                    .filter(group -> group.kind() == ClusterMap.Kind.DEPOT)
                    .forEach(depot -> {
                        memberships.add(depot.members());
                        for (Failover failover : server.folder().failovers().failovers()) {
                            List<String> pair = Sites.of(server.map()).at(failover.site(), depot.members());
                            notePair(
                                    new Pair(failover.number(), depot.id(), pair),
                                    failover.rejoined() && hasBothSites(depot));
                        }
                    });
        }
    }

    private void notePair(Pair pair, boolean ended) {
        aloneUntilNanos.merge(pair, ended ? world.now() : Long.MAX_VALUE, Math::min);
    }

    private boolean hasBothSites(ClusterMap.Group depot) {
        return cluster != null
                && cluster.leader(depot.id())
                        .map(leader -> leader.member().siteReport().log())
                        .filter(log -> log.settled() && log.former().isEmpty())
                        .filter(log -> log.voters().size() == Sites.GROUP_SIZE)
                        .isPresent();
    }

    private Stream<List<String>> pairsAloneSince(long since) {
        return aloneUntilNanos.entrySet().stream()
                .filter(pair -> pair.getValue() >= since)
                .map(pair -> pair.getKey().members());
    }

    private boolean mostRestarted(List<String> members, long since) {
        long restarted = members.stream()
                .flatMap(name -> Stream.ofNullable(machines.get(name)))
                .filter(machine -> machine.restartedSince(since))
                .count();
        return restarted >= Quorums.majority(members.size());
    }

    /** A turn's time may be old only by as much as some clock has been behind. */
    private long excusedLagNanos() {
        return -machines.values().stream()
                        .mapToLong(SimMachine::leastSkewMicros)
                        .reduce(0, Math::min)
                * World.MICRO;
    }

    private long leastOfDuration(long allowed) {
        if (clocksWereRight()) {
            return allowed;
        }
        return (long) (allowed / DRIFT) - misleadingMicros() * World.MICRO - CORRECTION_NANOS;
    }

    /** How far two servers' clocks have both been moved, or a host's and a server's. */
    private long misleadingMicros() {
        return Math.min(Math.max(spreadMicros(hosts), secondServersSpreadMicros()), spreadMicros(servers));
    }

    private long secondServersSpreadMicros() {
        return servers.stream()
                .map(server -> spreadMicros(List.of(server)))
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }

    boolean clocksWereRight() {
        return machines.values().stream()
                .allMatch(machine -> machine.clockSetSince(0).isEmpty());
    }

    private static long spreadMicros(Collection<SimMachine> some) {
        return some.stream().mapToLong(SimMachine::greatestSkewMicros).reduce(0, Math::max)
                - some.stream().mapToLong(SimMachine::leastSkewMicros).reduce(0, Math::min);
    }

    /** A wrong clock excuses only as much as it has been ahead. Only one that has been set drifts. */
    private long leastWait(long allowed) {
        OptionalLong aheadMicros = machines.values().stream()
                .filter(machine -> !machine.clockSetSince(0).isEmpty())
                .mapToLong(SimMachine::greatestSkewMicros)
                .max();
        return aheadMicros.isEmpty()
                ? allowed
                : (long) (allowed / DRIFT) - aheadMicros.getAsLong() * World.MICRO - CORRECTION_NANOS;
    }
}
