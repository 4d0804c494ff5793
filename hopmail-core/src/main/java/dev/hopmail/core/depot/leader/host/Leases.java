package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Lease;
import java.util.HashMap;
import java.util.Map;

/** The leader's end of the {@link Lease} of each of one host's processes. */
public final class Leases {
    private final Env env;

    /** By boot, when the last frame came whose answer may give a lease. */
    private final Map<Long, Long> askedNanos = new HashMap<>(2);

    Leases(Env env) {
        this.env = env;
    }

    public void asked(long boot) {
        if (askedNanos.put(boot, env.nanos()) == null) {
            askedNanos.values().removeIf(since -> isOver(since, Lease.MOST_EXTENSIONS));
        }
    }

    /**
     * Whether that process may still have a lease for a command that was put off that often, from this leader or from another that
     * served it until {@code takenOver}.
     */
    public boolean mayRun(long boot, long takenOver, int putOff) {
        return !isOver(takenOver, putOff) || !isOver(askedNanos.getOrDefault(boot, takenOver), putOff);
    }

    private boolean isOver(long sinceNanos, int putOff) {
        return env.nanos() - sinceNanos > Lease.outlastedNanos(putOff);
    }
}
