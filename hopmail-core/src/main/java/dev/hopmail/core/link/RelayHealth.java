package dev.hopmail.core.link;

import java.util.HashMap;
import java.util.Map;

/** What one server has seen of its relays. One that stalls is shunned, and for twice as long if it soon stalls again. */
final class RelayHealth {
    private static final long LEAST_SHUN_NANOS = 2_000_000_000L;
    private static final long MOST_SHUN_NANOS = 64_000_000_000L;
    private static final long PROBATION_NANOS = 30_000_000_000L;

    private static final class Standing {
        long heardAt;
        long shunnedUntil;
        long shunNanos;

        Standing(long now) {
            heardAt = now;
            shunnedUntil = now - PROBATION_NANOS;
        }
    }

    private final Map<String, Standing> standings = new HashMap<>();
    private long lastHeardAt;

    RelayHealth(long now) {
        lastHeardAt = now;
    }

    void heard(String relay, long now) {
        standing(relay, now).heardAt = now;
        lastHeardAt = now;
    }

    /** Whether it has been silent for that long while another was heard. If all are silent, this server's own line is to blame. */
    boolean fellSilent(String relay, long nanos, long now) {
        return lastHeardAt - standing(relay, now).heardAt > nanos;
    }

    boolean fit(String relay, long now) {
        return now - standing(relay, now).shunnedUntil >= 0;
    }

    /** Says whether it was fit until now. */
    boolean shun(String relay, long now) {
        if (!fit(relay, now)) {
            return false;
        }
        Standing standing = standing(relay, now);
        boolean again = now - standing.shunnedUntil < PROBATION_NANOS;
        standing.shunNanos = again ? Math.min(2 * standing.shunNanos, MOST_SHUN_NANOS) : LEAST_SHUN_NANOS;
        standing.shunnedUntil = now + standing.shunNanos;
        return true;
    }

    private Standing standing(String relay, long now) {
        return standings.computeIfAbsent(relay, _ -> new Standing(now));
    }
}
