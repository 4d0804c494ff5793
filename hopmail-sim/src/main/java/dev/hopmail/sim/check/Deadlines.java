package dev.hopmail.sim.check;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Instant;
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
 * did. It gets less only from a wrong clock, or once most of a depot has restarted.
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

    /** @param lagNanos how far {@code turn.now()} was behind the true start of its turn */
    private record Allowance(long recordedNanos, long beganNanos, long lagNanos, long nanos) {}

    private final World world;
    // By the number in the command, since a run that is thrown away can give its id to another.
    private final Map<Long, Allowance> proposed = new HashMap<>();
    private final Map<String, Allowance> allowances = new HashMap<>();
    private final Map<String, Long> committedNanos = new HashMap<>();
    // Those of the past too, since a command outlasts moves and a server's removal.
    private final Map<String, SimMachine> machines = new HashMap<>();
    private final Set<List<String>> memberships = new HashSet<>();
    private @Nullable SimCluster cluster;

    Deadlines(World world) {
        super(world);
        this.world = world;
    }

    public void watch(SimCluster watched) {
        cluster = watched;
    }

    /** A handler has just given a command that long from {@code turn.now()}, which in a slow one is some time ago. */
    public void allowed(long command, long turnBeganNanos, Instant from, long nanos) {
        long claimed = (SimMachine.trueMicros(world) / 1_000 - from.toEpochMilli()) * World.MILLI;
        long lag = claimed - (world.now() - turnBeganNanos);
        proposed.put(command, new Allowance(world.now(), turnBeganNanos, lag, nanos));
        noteCluster();
    }

    void committed(String id, long command) {
        allowances.compute(id, (_, _) -> proposed.get(command));
        committedNanos.putIfAbsent(id, world.now());
    }

    void attempted(String id) {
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
                    memberships.stream().anyMatch(members -> mostRestarted(members, since)),
                    () -> outcome.id() + " lost its age, though no depot has had most of its servers restart");
        } else if (outcome.detail().startsWith(HostFrame.Performed.DEADLINE_PASSED)) {
            noteCluster();
            long waited = world.now() - allowance.beganNanos() + Math.min(allowance.lagNanos(), excusedLagNanos());
            long least = leastWait(allowance.nanos());
            require(
                    waited >= least - World.SECOND / 4,
                    () -> outcome.id() + " expired after " + waited + " ns of " + allowance.nanos()
                            + ", and no clock has been wrong enough to allow under " + least);
        }
    }

    private void noteCluster() {
        if (cluster == null) {
            return;
        }
        cluster.hosts().forEach(host -> machines.put(host.machine().name(), host.machine()));
        for (SimServer server : cluster.servers()) {
            machines.put(server.machine().name(), server.machine());
            server.map().groups().stream()
                    .filter(group -> group.kind() == ClusterMap.Kind.DEPOT)
                    .forEach(depot -> memberships.add(depot.members()));
        }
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
