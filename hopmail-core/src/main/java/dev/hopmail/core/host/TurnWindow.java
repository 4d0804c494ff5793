package dev.hopmail.core.host;

import dev.hopmail.core.uplink.DepotFrame;

/** How much of a host's work its depot has yet to apply, against the windows that the depot grants. */
final class TurnWindow {
    // Until the leader's first pulse, which the session's first turn brings.
    private static final DepotFrame.Pulse FIRST = new DepotFrame.Pulse(0, 0, 512 << 10, 64 << 10);

    private DepotFrame.Pulse grant = FIRST;
    private long sent;
    // Mail goes first, but a host that is always busy with mail still fires a timer for each pulse.
    private boolean timerOwed;

    void reset() {
        grant = FIRST;
        sent = 0;
    }

    void granted(DepotFrame.Pulse pulse) {
        grant = pulse;
        timerOwed = true;
    }

    void sent(long weight) {
        sent += weight;
    }

    boolean open() {
        return sent - grant.applied() < grant.turnWindow();
    }

    long roomForTimers() {
        return Math.max(timerOwed ? 1 : 0, grant.timerWindow() - (sent - grant.applied()));
    }

    void timerAdmitted() {
        timerOwed = false;
    }
}
