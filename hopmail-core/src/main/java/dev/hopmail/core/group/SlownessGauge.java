package dev.hopmail.core.group;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.flow.Samples;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;

/** Measures one member's {@link Slowness}, in ways that its own load does not lengthen. */
final class SlownessGauge {
    // A quick sync may be heard of this late.
    private static final int QUICK_TICKS = 2;
    private static final long PUNCTUAL_NANOS = GroupContext.TICK_NANOS * 5 / 4;
    // Commits do without a leader's own disk, and a shared disk holds up one writer and not another for this long.
    private static final long FORGIVEN_DISK_NANOS = 30_000_000;
    private static final long BUSY_LEADER_NANOS = 5_000_000;
    // An idle log cannot show that its disk has been mended.
    private static final int FORGETTING_TICKS = 1_000;

    private final GroupContext<?> context;
    private final ReplicatedLog log;
    private final Samples syncs = new Samples(3);
    private final Samples hostTrips = new Samples(7);
    private LineQuality lines = LineQuality.UNKNOWN;
    /** The entry whose sync is being timed, or 0. */
    private long awaited;

    private int ticks;
    private long tickedAt;
    private long lastHostTripNanos;
    private boolean probeDue;

    SlownessGauge(GroupContext<?> context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
    }

    void linesMeasured(LineQuality measured) {
        lines = measured;
        probeDue = true;
    }

    /** Syncs are timed in punctual ticks, so that a thread that is busy or stopped does not blame its disk. */
    void tick() {
        long now = context.env().nanos();
        ticks += now - tickedAt < PUNCTUAL_NANOS ? 1 : 0;
        tickedAt = now;
        if (awaited != 0 && log.syncedIndex() >= Math.min(awaited, log.lastIndex())) {
            syncs.add(waitedNanos());
            awaited = 0;
            ticks = 0;
        }
        if (awaited == 0 && log.syncedIndex() < log.lastIndex()) {
            awaited = log.lastIndex();
            ticks = 0;
        } else if (awaited == 0 && ticks >= FORGETTING_TICKS) {
            syncs.clear();
        }
    }

    private long waitedNanos() {
        return awaited == 0 ? 0 : Math.max(0, ticks - QUICK_TICKS) * GroupContext.TICK_NANOS;
    }

    /** Sees each frame from a host, and takes the echoes. Whichever host speaks first after each beat is probed. */
    boolean takes(Link link, Frame frame) {
        if (frame instanceof GroupFrame.Echo(long sentAt)) {
            lastHostTripNanos = Math.max(0, context.env().nanos() - sentAt);
            hostTrips.add(lastHostTripNanos);
            return true;
        } else if (probeDue) {
            probeDue = false;
            link.send(new GroupFrame.Probe(context.env().nanos()));
        }
        return false;
    }

    boolean congested(String member) {
        return lines.congested().contains(member);
    }

    Slowness strict() {
        return of(lines.strict(), diskNanos(1), hostsNanos());
    }

    /** Until a host has answered, it may be at any distance. */
    private long hostsNanos() {
        boolean depot = context.group() != ClusterMap.ROSTER
                && !context.topology().homes().contains(context.group());
        return depot && hostTrips.isEmpty() ? Long.MAX_VALUE : hostTrips.quantile(0.5);
    }

    Slowness lenient() {
        // Its hosts' frames pass the queue that its line is forgiven, and wait for a busy leader to read them.
        long forgiven = Math.max(0, lineNanos(lines.strict()) - lineNanos(lines.lenient())) + BUSY_LEADER_NANOS;
        return of(
                lines.lenient(),
                Math.max(0, diskNanos(0) - FORGIVEN_DISK_NANOS),
                Math.max(0, hostTrips.quantile(0) - forgiven));
    }

    /** For the roster, which forgives a disk as much as a leader does. Only hosts of its own region count. */
    Slowness reported() {
        ClusterMap.Server self = context.topology().server(context.server());
        boolean local = context.topology().district(context.group()).stream()
                .limit(1)
                .anyMatch(host -> self != null && host.region().equals(self.region()));
        // A follower hears its hosts seldom, so most of its samples may be from before its line turned slow.
        return of(
                lines.lenient(),
                lenient().diskNanos(),
                local ? Math.max(hostsNanos(), lastHostTripNanos) : Long.MAX_VALUE);
    }

    long unexcusedLineNanos() {
        return lineNanos(lines.unexcused());
    }

    private long diskNanos(double quantile) {
        return Math.max(syncs.quantile(quantile), waitedNanos());
    }

    private long lineNanos(LineQuality.Reading reading) {
        return reading.majorityNanos(context.topology().members(context.group()));
    }

    private Slowness of(LineQuality.Reading reading, long diskNanos, long hostsNanos) {
        return new Slowness(lineNanos(reading), reading.stallNanos(), diskNanos, hostsNanos);
    }
}
