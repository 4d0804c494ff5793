package dev.hopmail.core.depot.leader.hop;

/**
 * Says when rescues should wait because many hosts are still failing, or most of the fleet is coming back. Otherwise the
 * last hosts to fail, or the first to return, would be given every agent. While most are down, only a new high or low in
 * their number prolongs the wait, so a host that keeps restarting cannot.
 */
final class Outage {
    private static final int MANY_HOSTS = 8;
    private static final int FAILING_TICKS = 25;
    private static final int RETURNING_TICKS = 200;

    private int most;
    private int fewest;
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
            failingTicks = down >= MANY_HOSTS ? FAILING_TICKS : 0;
        } else if (down < fewest) {
            if (2 * fewest > fleet || (returningTicks > 0 && 10 * down > fleet)) {
                returningTicks = RETURNING_TICKS;
            } else {
                most = down;
            }
            fewest = down;
        }
    }

    void over() {
        most = 0;
        fewest = 0;
    }

    boolean unsettled() {
        return failingTicks > 0 || returningTicks > 0;
    }
}
