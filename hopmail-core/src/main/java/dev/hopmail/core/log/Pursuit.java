package dev.hopmail.core.log;

/**
 * Follows a newcomer in rounds, each of which ends when it holds what the log had as that round began (Raft, section 4.2.1).
 * Either the rounds soon get short, or waiting for it is of no use while the load lasts.
 */
final class Pursuit {
    private long boot;
    private long target;
    private long begunAt;
    /** 0 during the first round. */
    private long lastRoundMillis;

    private boolean gaining = true;

    /** {@code reached} is the last entry that this boot of the newcomer has both synced and applied. */
    void sample(long now, long itsBoot, long reached, long lastIndex) {
        if (itsBoot != boot || target == 0) {
            boot = itsBoot;
            begin(now, lastIndex, 0, true);
        } else if (reached >= target) {
            long millis = now - begunAt;
            begin(now, lastIndex, millis, lastRoundMillis == 0 || millis < lastRoundMillis / 4 * 3);
        }
    }

    private void begin(long now, long lastIndex, long afterMillis, boolean gained) {
        target = lastIndex;
        begunAt = now;
        lastRoundMillis = afterMillis;
        gaining = gained;
    }

    /** Whether it takes the log, and yet comes hardly closer. That lapses with the next round, since its disk may have hung. */
    boolean outrun(long now) {
        return !gaining && now - begunAt <= lastRoundMillis;
    }
}
