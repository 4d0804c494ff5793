package dev.hopmail.core.host;

import dev.hopmail.core.flow.LoadWindow;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;

/**
 * How much of a host's work its depot has yet to apply, against two windows. The depot grants one for all turns. Heavy
 * turns count only against agents that make them, or one of them would shut it on the whole host.
 *
 * <p>The other is for timers, since that is where load begins. So an overload waits as overdue timers, which cost nothing.
 */
final class TurnWindow {
    // Until the leader's first pulse.
    private static final int FIRST_WINDOW = 512 << 10;
    private static final long HEAVY_BYTES = 64 << 10;
    // An agent's first heavy turn cannot be foreseen, and thousands may each make one.
    private static final long MOST_HEAVY_BYTES = 128 << 20;
    private static final long RESTING_TIMER_BYTES = 256 << 10;
    private static final long LEAST_TIMER_BYTES = 8 << 10;
    private static final long MOST_UNPINGED_BYTES = 64 << 10;

    /** The turns of one kind that are unapplied. */
    private static final class Unapplied {
        // For each, the weight of all that had been sent with it, and then its own.
        private final LongArrayQueue turns = new LongArrayQueue();
        long weight;

        void add(long end, long more) {
            turns.addLong(end);
            turns.addLong(more);
            weight += more;
        }

        void applied(long end) {
            while (weight > 0 && turns.peekLong() <= end) {
                turns.pollLong();
                weight -= turns.pollLong();
            }
        }
    }

    private final Env env;
    private final LongSupplier unsent;
    private final LoadWindow timerWindow;
    private final Unapplied heavy = new Unapplied();
    // Mail takes none of their window. A lull in it would let in a flood of timers, and a hot receiver would starve
    // them.
    private final Unapplied timers = new Unapplied();
    private int turnWindow = FIRST_WINDOW;
    private boolean mailWaits;
    private long sent;
    private long applied;
    private long unpinged;
    private long timersUnpinged;
    private int pingsUnanswered;
    /** No ping that is unanswered is older. */
    private long pingedSince;

    /** {@code unsent} gives the weight of turns that wait to be sent. */
    TurnWindow(Env env, LongSupplier unsent) {
        this.unsent = unsent;
        this.env = env;
        timerWindow = new LoadWindow(RESTING_TIMER_BYTES, env.nanos());
    }

    static boolean isHeavy(long weight) {
        return weight > HEAVY_BYTES;
    }

    void reset() {
        heavy.applied(sent);
        timers.applied(sent);
        timerWindow.restart();
        turnWindow = FIRST_WINDOW;
        sent = 0;
        applied = 0;
        pingsUnanswered = 0;
    }

    /** {@code lateMicros} is how late the timers are that wait for room. */
    void granted(DepotFrame.Pulse pulse, long lateMicros) {
        turnWindow = pulse.turnWindow();
        applied = pulse.applied();
        heavy.applied(applied);
        // A depot that is behind puts off its answer to a ping, to hold timers back.
        if (pulse.ping() != 0 || pingsUnanswered == 0) {
            timers.applied(applied);
        }
        if (pulse.ping() != 0) {
            pingsUnanswered--;
            pingedSince = pulse.ping();
            resize(pulse.ping(), lateMicros);
        }
    }

    private void resize(long pingedAt, long lateMicros) {
        long now = env.nanos();
        long least = Math.max(LEAST_TIMER_BYTES, turnWindow / 512);
        timerWindow.answeredAfter(now - pingedAt, lightWeight(), lightWeight() > 4 * least, lateMicros);
        timerWindow.review(now, least, Math.max(turnWindow, FIRST_WINDOW) / 2);
    }

    void sent(HostFrame.Turned turn) {
        long weight = turn.weight();
        sent += weight;
        unpinged += weight;
        if (isHeavy(weight)) {
            heavy.add(sent, weight);
            return;
        }
        timerWindow.begun(weight);
        if (turn.input().kind() == Input.Kind.TIMER) {
            timers.add(sent, weight);
            timersUnpinged += weight;
            timerWindow.used(timers.weight);
        }
    }

    /** A window that has just shrunk may be full of turns that are too few for a ping, or that the last one passed. */
    boolean pingDue() {
        return unpinged >= MOST_UNPINGED_BYTES
                || timersUnpinged >= timerWindow.size() / 4
                || (pingsUnanswered == 0 && timers.weight > 0 && roomForTimers() <= 0);
    }

    HostFrame.Ping ping() {
        unpinged = 0;
        timersUnpinged = 0;
        long now = env.nanos() | 1;
        pingedSince = pingsUnanswered++ == 0 ? now : pingedSince;
        return new HostFrame.Ping(now);
    }

    /** A slow depot brings few cuts: its answers are rare, and the window soon rests at its least. */
    boolean holdsTimers(long lateMicros) {
        long now = env.nanos();
        return timerWindow.shrankWithin(HostFrame.Beat.INTERVAL_NANOS, now)
                || (pingsUnanswered > 0 && now - pingedSince > HostFrame.Beat.INTERVAL_NANOS)
                || (lateMicros > 0 && timerWindow.size() < RESTING_TIMER_BYTES);
    }

    /** Of the heavy turns that are unapplied. */
    long heavyWeight() {
        return heavy.weight;
    }

    /** Of heavy turns that may still be on this host. Up to 64 KiB of each turn's keys show only in the backlog. */
    long heavyBytes(long backlogBytes) {
        return unsent.getAsLong() + Math.max(heavy.weight, backlogBytes - Math.max(turnWindow, FIRST_WINDOW));
    }

    // Light turns pass heavy ones on the link, so the depot's count may run ahead of their place in this one.
    private long lightWeight() {
        return Math.max(0, sent - applied - heavy.weight);
    }

    boolean open() {
        return lightWeight() < turnWindow && heavy.weight + unsent.getAsLong() < MOST_HEAVY_BYTES;
    }

    long roomForHeavyTurns() {
        return turnWindow - (sent - applied) - unsent.getAsLong();
    }

    /** Timers leave most of the depot's grant to mail while that waits. */
    long roomForTimers() {
        return Math.min(timerWindow.size(), Math.ceilDiv(turnWindow, mailWaits ? 8 : 2)) - timers.weight;
    }

    void setMailWaits(boolean waits) {
        mailWaits = waits;
    }
}
