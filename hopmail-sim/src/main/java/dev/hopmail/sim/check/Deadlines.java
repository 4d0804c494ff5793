package dev.hopmail.sim.check;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Judges commands' deadlines by true time, for {@link EffectsOnce}. No wrong clock gives a command more time than its agent
 * did. It gets less only from a wrong clock, or from servers that have restarted.
 */
public final class Deadlines extends Checker {
    // The slowest monotonic clock loses a twentieth.
    private static final double DRIFT = 1.06;
    // Time on a link, and in the socket of a paused process, is not counted.
    private static final long TRANSIT_NANOS = 2 * World.SECOND;
    // A restarted member that has yet to hear the time can still help to commit.
    private static final long LEARNING_NANOS = 5 * World.SECOND;

    private record Allowance(long recordedNanos, Instant from, long nanos) {}

    private final World world;
    private final Map<String, Allowance> allowances = new HashMap<>();
    private final Map<String, Long> committedNanos = new HashMap<>();
    private Supplier<List<SimMachine>> servers = List::of;
    private Supplier<List<SimMachine>> machines = List::of;

    Deadlines(World world) {
        super(world);
        this.world = world;
    }

    public void watch(Supplier<List<SimMachine>> serverMachines, Supplier<List<SimMachine>> allMachines) {
        servers = serverMachines;
        machines = allMachines;
    }

    /** A handler has just given a command that long from {@code turn.now()}, which in a slow one is some time ago. */
    public void allowed(String id, Instant from, long nanos) {
        allowances.put(id, new Allowance(world.now(), from, nanos));
    }

    void committed(String id) {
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
            long since = allowance.recordedNanos() - LEARNING_NANOS;
            require(
                    servers.get().stream().anyMatch(server -> server.restartedSince(since)),
                    () -> outcome.id() + " lost its age, though no server has restarted");
        } else if (outcome.detail().startsWith(HostFrame.Performed.DEADLINE_PASSED)) {
            long waited =
                    (SimMachine.trueMicros(world) / 1_000 - allowance.from().toEpochMilli()) * World.MILLI;
            require(
                    waited >= allowance.nanos() - World.SECOND / 4
                            || machines.get().stream()
                                    .anyMatch(
                                            machine -> !machine.clockSetSince(0).isEmpty()),
                    () -> outcome.id() + " expired after " + waited + " ns of " + allowance.nanos()
                            + ", with every clock right");
        }
    }
}
