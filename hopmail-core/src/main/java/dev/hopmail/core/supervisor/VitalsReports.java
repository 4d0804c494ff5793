package dev.hopmail.core.supervisor;

import dev.hopmail.core.group.Slowness;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Tells the roster once a second how quick this server is, and what it leads. */
final class VitalsReports {
    private static final int BEATS = 5;

    private record Reading(Slowness slowness, boolean leads) {}

    private final Env env;
    private final Members members;
    private final Consumer<RosterFrame> toRoster;
    private final Map<Integer, Reading> readings = new TreeMap<>();
    private LongSummaryStatistics lateness = new LongSummaryStatistics();
    private int beats;

    VitalsReports(Env env, Members members, Consumer<RosterFrame> toRoster) {
        this.env = env;
        this.members = members;
        this.toRoster = toRoster;
    }

    void woke(long lateNanos) {
        lateness.accept(lateNanos);
    }

    void beat(Set<Integer> groups, boolean large, long lineNanos, long abroadNanos) {
        beats = (beats + 1) % BEATS;
        if (beats == BEATS - 1) {
            groups.forEach(group -> members.visit(group, member -> {
                Reading reading = new Reading(member.slowness(), member.leading());
                env.execute(() -> readings.put(group, reading));
            }));
        } else if (beats == 0) {
            readings.keySet().retainAll(groups);
            // A cold server is slow until its code has been compiled, and only among many does a worse one stand out.
            if (large || !env.warmingUp()) {
                toRoster.accept(vitals(lineNanos, abroadNanos, large));
            }
            lateness = new LongSummaryStatistics();
        }
    }

    private RosterFrame.Vitals vitals(long lineNanos, long abroadNanos, boolean large) {
        long hosts = readings.values().stream()
                .mapToLong(reading -> reading.slowness().hostsNanos())
                .min()
                .orElse(Long.MAX_VALUE);
        // A server that is far from the others, together with its hosts, is not slow.
        long line = hosts < lineNanos / 4 ? hosts : lineNanos;
        long disk = readings.values().stream()
                .mapToLong(reading -> reading.slowness().diskNanos())
                .max()
                .orElse(0);
        List<Integer> leads = readings.entrySet().stream()
                .filter(reading -> reading.getValue().leads())
                .map(Map.Entry::getKey)
                .toList();
        return new RosterFrame.Vitals(
                (long) lateness.getAverage(),
                line,
                abroadNanos,
                disk,
                large ? env.probeProcessorNanos() : 0,
                large ? env.stolenPercent() : 0,
                env.warmingUp() || members.rehearsing(),
                leads);
    }
}
