package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Caution;
import java.util.HashMap;
import java.util.Map;

/** Measures how much of this process's time each agent under {@link Caution#APART} spends in its turns. */
final class TimeShares {
    /** A share is small up to one part in so many. Four crashes then all come in such turns by chance once in 4,096 times. */
    private static final int PARTS = 8;

    /** Its timer keeps the job in memory. */
    private static final long LONGEST_NANOS = 30_000_000_000L;

    private static final class Use {
        long since;
        long busyNanos;
        long began;
    }

    private final Env env;
    private final Handlers handlers;
    private final Map<String, Use> byAgent = new HashMap<>();

    TimeShares(Env env, Handlers handlers) {
        this.env = env;
        this.handlers = handlers;
    }

    /** Before its turn starts. No code runs as a process crashes, so the job is told when its share stops being small. */
    void begins(Job job) {
        long now = env.nanos();
        Use use = byAgent.computeIfAbsent(job.guest.name, _ -> {
            Use first = new Use();
            first.since = now;
            return first;
        });
        use.began = now;
        long spareNanos = heapIsLow() ? 0 : (now - use.since) / PARTS - use.busyNanos;
        job.noteShare(spareNanos > 0 ? BlackBox.Share.SMALL : BlackBox.Share.LARGE);
        if (spareNanos > 0) {
            env.schedule(Math.min(spareNanos, LONGEST_NANOS), () -> job.noteShare(BlackBox.Share.LARGE));
        }
    }

    /** A leak does not end its process at a random moment, but at the next large allocation, however sound its turn. */
    private boolean heapIsLow() {
        return handlers.usedHeapBytes() > handlers.heapBytes() / 4 * 3;
    }

    void ended(Job job) {
        Use use = byAgent.get(job.guest.name);
        if (use != null) {
            use.busyNanos += env.nanos() - use.began;
        }
    }
}
