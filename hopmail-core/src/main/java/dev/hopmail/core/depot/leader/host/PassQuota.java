package dev.hopmail.core.depot.leader.host;

/**
 * How many senders an agent may pass over while its small turns multiply mail. In a cascade all of its mail does that, and
 * each sender would cost a load and let another burst through. A dispatcher looks the same until its results have run. So
 * the quota starts at none, and grows for as long as such turns go on or wait.
 */
final class PassQuota {
    private static final long STEP_NANOS = 10_000_000_000L;
    private static final int SENDERS_PER_STEP = 8;
    private static final long LAPSE_NANOS = 60_000_000_000L;

    private final long sinceNanos;
    private long askedAtNanos;

    PassQuota(long now) {
        sinceNanos = now;
    }

    boolean lapsed(long now) {
        return now - askedAtNanos > LAPSE_NANOS;
    }

    long ask(long now) {
        askedAtNanos = now;
        return (now - sinceNanos) / STEP_NANOS * SENDERS_PER_STEP;
    }
}
