package dev.hopmail.core.roster.placement;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the depots' leaders have lately told the roster's of their work. */
final class DistrictLoads {
    static final int HOT = 75;
    private static final int SATURATED = 90;
    private static final int HOT_REPORTS = 3;
    private static final long FRESH_NANOS = 7_000_000_000L;
    private static final long RECOVERY_NANOS = 15_000_000_000L;

    private static final class Depot {
        int busy;
        boolean behind;
        /** In a row. */
        int hotReports;

        long heardNanos;
        long hotNanos;

        @Nullable
        Long behindNanos;
        /** The reports still to come that do not show its last change of hosts. */
        int outdated;

        Depot(long now) {
            hotNanos = now;
        }
    }

    private final Env env;
    private final Map<Integer, Depot> depots = new HashMap<>();
    private final Map<String, Long> work = new HashMap<>();

    DistrictLoads(Env env) {
        this.env = env;
    }

    void heard(int id, DistrictFrame.Work report) {
        Depot depot = depots.computeIfAbsent(id, _ -> new Depot(env.nanos()));
        depot.busy = report.busy();
        depot.behind = report.behind();
        depot.heardNanos = env.nanos();
        if (report.behind()) {
            depot.behindNanos = env.nanos();
        }
        depot.outdated = Math.max(0, depot.outdated - 1);
        depot.hotReports = report.busy() >= HOT ? depot.hotReports + 1 : 0;
        depot.hotNanos = depot.hotReports >= HOT_REPORTS ? env.nanos() : depot.hotNanos;
        report.hosts().forEach((host, weight) -> work.merge(host, weight, (old, now) -> (old + now) / 2));
    }

    /** Its hosts are changing, so it is left alone until it has reported on a whole second with the new ones. */
    void changing(int id) {
        Depot depot = depots.get(id);
        if (depot != null) {
            depot.outdated = 2;
            depot.hotReports = 0;
        }
    }

    /** The other questions are only for such a depot. */
    boolean known(int id) {
        Depot depot = depots.get(id);
        return depot != null && depot.outdated == 0 && env.nanos() - depot.heardNanos < FRESH_NANOS;
    }

    int busy(int id) {
        return depot(id).busy;
    }

    boolean hot(int id) {
        return depot(id).hotReports >= HOT_REPORTS;
    }

    /** Of one that is hot: it does not keep up. */
    boolean saturated(int id) {
        return depot(id).behind || busy(id) >= SATURATED;
    }

    /** After an overload of the whole cluster, the first leader to recover is not given the backlog of the last. */
    boolean calm(int id) {
        Long behindNanos = depot(id).behindNanos;
        return (behindNanos == null || env.nanos() - behindNanos > RECOVERY_NANOS)
                && busy(id) < DistrictFrame.Work.CALM;
    }

    /** Counted from its first report at the earliest. */
    long nanosSinceHot(int id) {
        return env.nanos() - depot(id).hotNanos;
    }

    /** The weight of a host's turns in a second. */
    long work(String host) {
        return work.getOrDefault(host, 0L);
    }

    private Depot depot(int id) {
        return Objects.requireNonNull(depots.get(id));
    }
}
