package dev.hopmail.sim.world;

import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Release;
import java.time.Instant;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What outlives a process: a name, a place on the network, and a wall clock that can be wrong. */
public final class SimMachine {
    boolean warmingUp;
    double workTimes = 1;
    int stolenPercent;
    double probeTimes = 1;

    private static final long START_MICROS =
            Instant.parse("2030-01-01T00:00:00Z").toEpochMilli() * 1_000;

    private final World world;
    private final String name;
    private final String region;
    private final SortedMap<Long, Long> skewsUntil = new TreeMap<>();
    private Release release = Release.CURRENT;
    private long skewMicros;
    private int driftPerThousand;
    private boolean powered = true;
    private long restartedNanos = Long.MIN_VALUE;
    private @Nullable SimProcess process;

    public SimMachine(World world, String name, String region) {
        this.world = world;
        this.name = name;
        this.region = region;
    }

    /** What a correct wall clock shows. */
    public static long trueMicros(World world) {
        return START_MICROS + world.now() / World.MICRO;
    }

    public String name() {
        return name;
    }

    public String region() {
        return region;
    }

    /** What its next process runs. */
    public Release release() {
        return release;
    }

    public void install(Release other) {
        release = other;
    }

    /** The process that is running or paused here, if any. */
    public @Nullable SimProcess process() {
        return process != null && process.alive() ? process : null;
    }

    public boolean up() {
        return process() != null;
    }

    public SimProcess boot(Network network, Identity identity) {
        return boot(network, identity, Era.NONE);
    }

    /** Starts a process in the era that its folder names. */
    public SimProcess boot(Network network, Identity identity, Era era) {
        Invariant.check(!up(), "a machine runs one process at a time");
        boolean keepsClock = powered && process != null && identity.role() == Identity.Role.SERVER;
        long reading = keepsClock ? nanos() : 0;
        powered = true;
        if (world.now() > 0) {
            restartedNanos = world.now();
        }
        world.trace(() -> name + " starts");
        process = new SimProcess(world, network, this, identity, driftPerThousand, era);
        if (keepsClock) {
            process.setNanos(reading);
        }
        return process;
    }

    /** Its monotonic clock, which on a server runs on from one process to the next until the power is cut. */
    public long nanos() {
        return process == null ? 0 : process.nanos();
    }

    /** Puts that clock back while no process runs, as a snapshot of the machine does. */
    public void resumeClockAt(long reading) {
        if (process != null) {
            process.setNanos(reading);
        }
    }

    /** Whether a process has started here since that moment of the world's time, other than as the world began. */
    public boolean restartedSince(long nanos) {
        return restartedNanos >= nanos;
    }

    /** Ends the process as a kill does: its peers see their links close. */
    public void kill() {
        stop("is killed");
    }

    /** Ends the process and tells nobody. */
    public void cutPower() {
        powered = false;
        stop("loses power");
    }

    private void stop(String how) {
        SimProcess running = process();
        if (running != null) {
            world.trace(() -> name + " " + how);
            running.end(powered);
        }
    }

    /** Sets how far the wall clock is from true time. */
    public void skewClock(long micros) {
        skewsUntil.putIfAbsent(world.now(), skewMicros);
        skewMicros = micros;
    }

    /** Its skew up to that moment of the world's time, or its present one for a later moment. */
    public long skewMicrosAt(long nanos) {
        SortedMap<Long, Long> later = skewsUntil.tailMap(nanos);
        return later.isEmpty() ? skewMicros : later.firstEntry().getValue();
    }

    /** When its clock has been set, from that moment on. */
    public Set<Long> clockSetSince(long nanos) {
        return Set.copyOf(skewsUntil.tailMap(nanos).keySet());
    }

    /** The furthest that its clock has ever been ahead. */
    public long greatestSkewMicros() {
        return skewsUntil.values().stream().reduce(skewMicros, Math::max);
    }

    /** Negative if its clock has ever been behind. */
    public long leastSkewMicros() {
        return skewsUntil.values().stream().reduce(skewMicros, Math::min);
    }

    public long skewMicros() {
        return skewMicros;
    }

    /** Makes the monotonic clocks of later processes run fast or slow. */
    public void drift(int perThousand) {
        driftPerThousand = perThousand;
    }

    public boolean powered() {
        return powered;
    }

    public long micros() {
        return trueMicros(world) + skewMicros;
    }

    /** Its processor takes that many times the usual for its nodes' work, and for the probe of its speed, which need not agree. */
    public void slowProcessor(double workTimes, double probeTimes) {
        this.workTimes = workTimes;
        this.probeTimes = probeTimes;
    }

    /** A hypervisor withholds that much of its time, which slows its nodes' work and shows in {@code Env.stolenPercent}. */
    public void withhold(int percent) {
        stolenPercent = percent;
        workTimes = 100.0 / (100 - percent);
    }

    /** Sets what its nodes' {@code Env.warmingUp} says. */
    public void warmingUp(boolean cold) {
        warmingUp = cold;
    }
}
