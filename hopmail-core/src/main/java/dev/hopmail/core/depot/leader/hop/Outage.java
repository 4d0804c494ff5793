package dev.hopmail.core.depot.leader.hop;

/**
 * Says when rescues should wait because many hosts are still failing, or most of the fleet is coming back. Otherwise the
 * last hosts to fail, or the first to return, would be given every agent. While most are down, only a new high or low in
 * their number prolongs the wait, so a host that keeps restarting cannot. Nor can the last few failures in a large fleet,
 * which would be given few agents anyway.
 */
final class Outage {
    private static final int MANY_HOSTS = 8;

    /** More failures prolong the wait once they are one in so many of the hosts that are left. */
    private static final int TELLING_SHARE = 32;

    private static final int FAILING_TICKS = 25;
    private static final int RETURNING_TICKS = 200;

    private int most;
    private int fewest;
    private int downAtLastWait;
    private int failingTicks;
    private int returningTicks;

    /** Called each tick while most of the district is out, or rescues wait. */
    void observe(int down, int fleet) {
        failingTicks = Math.max(0, failingTicks - 1);
        returningTicks = Math.max(0, returningTicks - 1);
        // A new leader reports no hosts down at first, so a whole district can seem to return and fail again.
        if (down > most || down >= fewest + MANY_HOSTS) {
            most = down;
            fewest = down;
            if (down < MANY_HOSTS) {
                failingTicks = 0;
            } else if (downAtLastWait < MANY_HOSTS || TELLING_SHARE * (down - downAtLastWait) >= fleet - down) {
                failingTicks = FAILING_TICKS;
                downAtLastWait = down;
            }
        } else if (down < fewest) {
            if (2 * fewest > fleet || (returningTicks > 0 && 10 * down > fleet)) {
                returningTicks = RETURNING_TICKS;
            } else {
                most = down;
            }
            fewest = down;
            downAtLastWait = Math.min(downAtLastWait, down);
        }
    }

    void over() {
        most = 0;
        fewest = 0;
        downAtLastWait = 0;
    }

    boolean unsettled() {
        return failingTicks > 0 || returningTicks > 0;
    }
}
