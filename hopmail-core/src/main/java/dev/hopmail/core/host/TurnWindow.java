package dev.hopmail.core.host;

import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;

/**
 * How much of a host's work its depot has yet to apply, against the windows that the depot grants. Heavy turns count
 * only against agents that make them, or one of them would shut the windows on the whole host.
 */
final class TurnWindow {
    // Until the leader's first pulse, which the session's first turn brings.
    private static final DepotFrame.Pulse FIRST = new DepotFrame.Pulse(0, 0, 512 << 10, 64 << 10);
    private static final long HEAVY_BYTES = 64 << 10;
    // An agent's first heavy turn cannot be foreseen, and thousands may each make one.
    private static final long MOST_HEAVY_BYTES = 128 << 20;

    /** {@code end} is the weight of all that had been sent, with it. */
    private record HeavyTurn(long end, long weight) {}

    private final ArrayDeque<HeavyTurn> heavyTurns = new ArrayDeque<>();
    private long heavyWeight;
    private DepotFrame.Pulse grant = FIRST;
    private long sent;
    // Mail goes first, but a host that is always busy with mail still fires a timer for each pulse.
    private boolean timerOwed;

    static boolean isHeavy(long weight) {
        return weight > HEAVY_BYTES;
    }

    void reset() {
        heavyTurns.clear();
        heavyWeight = 0;
        grant = FIRST;
        sent = 0;
    }

    void granted(DepotFrame.Pulse pulse) {
        grant = pulse;
        timerOwed = true;
        while (!heavyTurns.isEmpty() && heavyTurns.element().end <= pulse.applied()) {
            heavyWeight -= heavyTurns.remove().weight;
        }
    }

    void sent(long weight) {
        sent += weight;
        if (isHeavy(weight)) {
            heavyTurns.add(new HeavyTurn(sent, weight));
            heavyWeight += weight;
        }
    }

    /** Of the heavy turns that are unapplied. */
    long heavyWeight() {
        return heavyWeight;
    }

    // Light turns pass heavy ones on the link, so the depot's count may run ahead of their place in this one.
    private long lightWeight() {
        return Math.max(0, sent - grant.applied() - heavyWeight);
    }

    boolean open() {
        return lightWeight() < grant.turnWindow() && heavyWeight < MOST_HEAVY_BYTES;
    }

    long roomForHeavyTurns() {
        return grant.turnWindow() - (sent - grant.applied());
    }

    long roomForTimers() {
        return Math.max(timerOwed ? 1 : 0, grant.timerWindow() - lightWeight());
    }

    void timerAdmitted() {
        timerOwed = false;
    }
}
