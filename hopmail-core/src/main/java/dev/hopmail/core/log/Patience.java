package dev.hopmail.core.log;

/**
 * How much longer than usual a member waits before it gives another up. On starved machines leaders come late and go on,
 * and each election adds the work that brings the next. So every recent pause that ended raises the wait.
 */
final class Patience {
    private static final long HALF_LIFE_MILLIS = 10_000;
    /** A member that stood still for longer was suspended, not starved, which says nothing of its leader. */
    private static final long OUTAGE_SILENCES = 8;

    private static final int MOST_DOUBLINGS = 5;
    private static final int MOST_DOUBLINGS_FOR_A_TAKEOVER = 4;
    private static final int MOST_DOUBLINGS_FOR_A_HAND_OVER = 8;
    private static final long TAKEOVER_MILLIS = 10_000;

    private final LogTuning tuning;
    private int termsSinceCommit;
    private int failedTakeovers;
    private int handOvers;
    private long extraMillis;
    private long halvedAt;

    Patience(LogTuning tuning) {
        this.tuning = tuning;
    }

    /** This member, or its leader, did nothing for that long. Up to two heartbeats is no pause. */
    void paused(long millis, long now) {

        // Capped, so that a leader that has really gone silent is still replaced within the promised time.
        long extra = Math.min(4 * (millis - 2L * tuning.heartbeatMillis()), 3L * tuning.silenceMillis() / 2);
        if (extra > extraMillis(now)) {
            extraMillis = extra;
            halvedAt = now;
        }
    }

    /** As {@link #paused}, for this member itself. */
    void stoodStill(long millis, long now) {
        if (millis <= OUTAGE_SILENCES * tuning.silenceMillis()) {
            paused(millis, now);
        }
    }

    long extraMillis(long now) {
        return extraMillis >> Math.min((now - halvedAt) / HALF_LIFE_MILLIS, Long.SIZE - 1);
    }

    /** It had heard its last leader for that long. */
    void leaderEnded(long heardMillis, boolean fellSilent) {
        failedTakeovers = fellSilent && heardMillis < TAKEOVER_MILLIS ? failedTakeovers + 1 : 0;
    }

    /** That wait, doubled while one new leader after another falls silent, since taking over may be what silences them. */
    long forLeader(long millis, long heardMillis) {
        return heardMillis < TAKEOVER_MILLIS
                ? millis << Math.clamp(failedTakeovers - 1L, 0, MOST_DOUBLINGS_FOR_A_TAKEOVER)
                : millis;
    }

    /** It has offered its lead to another member. */
    void handedOver() {
        handOvers++;
    }

    /** It serves as the leader and is to stay in its group, so earlier offers no longer count. */
    void settled() {
        handOvers = 0;
    }

    /**
     * Whether a leader of that age may make such an offer unasked. A distant successor can lose each election to the members that stay,
     * and no newcomer catches up while leaders change, so each offer waits twice as long as the last.
     */
    boolean mayHandOver(long ledMillis) {
        return handOvers == 0
                || ledMillis >= (2L * tuning.silenceMillis()) << Math.min(handOvers, MOST_DOUBLINGS_FOR_A_HAND_OVER);
    }

    void termBegan() {
        termsSinceCommit++;
    }

    void termHasCommitted() {
        termsSinceCommit = 0;
    }

    /** That wait, doubled for each term in a row that has ended without a commit, since it may have been too short. */
    long stretched(long millis) {
        return millis << Math.clamp(termsSinceCommit - 1L, 0, MOST_DOUBLINGS);
    }
}
