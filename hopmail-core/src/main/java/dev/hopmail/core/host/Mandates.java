package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.HostFrame;
import java.util.function.BooleanSupplier;

/**
 * Whether a host has reason to think that its agents were fenced, and so should send none of their commands. That only
 * makes late commands rarer, since it may freeze just after asking.
 */
final class Mandates {
    // About as long as a depot waits before it fences a silent host.
    private static final long PAUSE_NANOS = 4 * HostFrame.Beat.INTERVAL_NANOS;

    /** The leave to send one attempt. Its connector asks, on any thread, whether that is called off. */
    final class Mandate implements BooleanSupplier {
        private volatile long givenIn = session;
        private volatile boolean calledOff;

        /** The present session's leader still waits for the attempt. */
        void renew() {
            givenIn = session;
        }

        void callOff() {
            calledOff = true;
        }

        boolean wasCalledOff() {
            return calledOff;
        }

        @Override
        public boolean getAsBoolean() {
            if (givenIn != session || paused() || env.nanos() - heardNanos > PAUSE_NANOS) {
                callOff();
            }
            return calledOff;
        }
    }

    private final Env env;
    private volatile long session;
    private volatile long heardNanos;
    private volatile long beatNanos;
    private volatile boolean justWoke;

    Mandates(Env env) {
        this.env = env;
        this.beatNanos = env.nanos();
    }

    Mandate give() {
        heardLeader();
        return new Mandate();
    }

    void heardLeader() {
        heardNanos = env.nanos();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the host's thread writes it.
    void sessionEnded() {
        session++;
    }

    /** Called at each {@link HostFrame.Beat#INTERVAL_NANOS}. */
    void beat() {
        justWoke = missedBeats();
        beatNanos = env.nanos();
    }

    /** Whether it has just been paused, so that what it hears may have waited in its socket. */
    boolean paused() {
        // In this order, since a beat may come between the two.
        return missedBeats() || justWoke;
    }

    private boolean missedBeats() {
        return env.nanos() - beatNanos > PAUSE_NANOS;
    }
}
