package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.leader.AgentSession;

/**
 * How many senders an agent may pass over while its small turns multiply mail. In a cascade all of its mail does that, and
 * each sender would cost a load and let another burst through. A dispatcher looks the same until its results have run. So
 * the quota starts at none, and grows for as long as such turns go on or wait.
 */
public final class PassQuota {
    private static final long STEP_NANOS = 10_000_000_000L;
    private static final int SENDERS_PER_STEP = 8;
    private static final long LAPSE_NANOS = 60_000_000_000L;

    private final long sinceNanos;
    private long askedAtNanos;

    private PassQuota(long now) {
        sinceNanos = now;
    }

    static boolean allowsAnother(AgentSession stay, long now) {
        PassQuota quota = stay.passQuota;
        if (quota == null || now - quota.askedAtNanos > LAPSE_NANOS) {
            quota = new PassQuota(now);
            stay.passQuota = quota;
        }
        quota.askedAtNanos = now;
        return stay.passedOver.size() < (now - quota.sinceNanos) / STEP_NANOS * SENDERS_PER_STEP;
    }
}
