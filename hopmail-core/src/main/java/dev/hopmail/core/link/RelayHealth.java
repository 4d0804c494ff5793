package dev.hopmail.core.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * What one server has measured of the others that might relay for it. One is fit if it is willing, and answers probes about
 * as quickly as most. One that stalls is shunned at once, and for twice as long if it soon stalls again.
 */
final class RelayHealth {
    private static final long LEAST_SHUN_NANOS = 2_000_000_000L;
    private static final long MOST_SHUN_NANOS = 64_000_000_000L;
    private static final long PROBATION_NANOS = 30_000_000_000L;

    private static final int LEAST_SAMPLES = 3;
    private static final int SAMPLES = 16;
    /** So that one stall is not held against it for long. */
    private static final long MOST_SAMPLE_NANOS = 150_000_000;
    /** By which its mean round trip may pass the median of all. */
    private static final long LEAST_MARGIN_NANOS = 10_000_000;

    private static final class Standing {
        long heardAt;
        long shunnedUntil;
        long shunNanos;
        boolean probed;
        long probedAt;
        int samples;
        long meanNanos;
        boolean willing;
        boolean slow = true;

        Standing(long now) {
            heardAt = now;
            shunnedUntil = now - PROBATION_NANOS;
        }

        void sample(long now) {
            samples = Math.min(SAMPLES, samples + 1);
            meanNanos += (Math.min(now - probedAt, MOST_SAMPLE_NANOS) - meanNanos) / samples;
        }
    }

    private final Map<String, Standing> standings = new HashMap<>();
    private long lastHeardAt;

    RelayHealth(long now) {
        lastHeardAt = now;
    }

    /** Says whether to send it a probe now. One that is still unanswered counts against it instead. */
    boolean probe(String relay, long now) {
        Standing standing = standing(relay, now);
        if (standing.probed) {
            standing.sample(now);
            return false;
        }
        standing.probed = true;
        standing.probedAt = now;
        return true;
    }

    void answered(String relay, boolean willing, long now) {
        Standing standing = standing(relay, now);
        if (standing.probed) {
            standing.probed = false;
            standing.willing = willing;
            standing.sample(now);
        }
    }

    /** Holds those against each other, so that this server's own slowness counts against none. The rest are measured anew. */
    void compare(Collection<String> relays) {
        standings.forEach((relay, standing) -> {
            if (!relays.contains(relay)) {
                standing.samples = 0;
            }
        });
        long[] means = standings.values().stream()
                .filter(standing -> standing.samples >= LEAST_SAMPLES)
                .mapToLong(standing -> standing.meanNanos)
                .sorted()
                .toArray();
        long median = means.length == 0 ? 0 : means[(means.length - 1) / 2];
        long margin = Math.max(LEAST_MARGIN_NANOS, median / 2);
        for (Standing standing : standings.values()) {
            long most = median + (standing.slow ? margin / 2 : margin);
            standing.slow = standing.samples < LEAST_SAMPLES || standing.meanNanos > most;
        }
    }

    /** It has passed on a frame. */
    void heard(String relay, long now) {
        standing(relay, now).heardAt = now;
        lastHeardAt = now;
    }

    /** Whether it has been silent for that long while another was heard. If all are silent, this server's own line is to blame. */
    boolean fellSilent(String relay, long nanos, long now) {
        return lastHeardAt - standing(relay, now).heardAt > nanos;
    }

    boolean fit(String relay, long now) {
        Standing standing = standing(relay, now);
        return standing.willing && !standing.slow && now - standing.shunnedUntil >= 0;
    }

    /** Says whether it was not shunned until now. Its probe may be lost. */
    boolean shun(String relay, long now) {
        Standing standing = standing(relay, now);
        standing.probed = false;
        if (now - standing.shunnedUntil < 0) {
            return false;
        }
        boolean again = now - standing.shunnedUntil < PROBATION_NANOS;
        standing.shunNanos = again ? Math.min(2 * standing.shunNanos, MOST_SHUN_NANOS) : LEAST_SHUN_NANOS;
        standing.shunnedUntil = now + standing.shunNanos;
        return true;
    }

    private Standing standing(String relay, long now) {
        return standings.computeIfAbsent(relay, _ -> new Standing(now));
    }
}
