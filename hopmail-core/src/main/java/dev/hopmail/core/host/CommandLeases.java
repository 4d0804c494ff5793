package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Lease;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The host's end of its {@link Lease}: whether an attempt may still be sent. The host can freeze just after asking. */
final class CommandLeases {
    // Renewals cost packets, and a command that finds no lease costs a round trip.
    private static final long KEPT_NANOS = 10_000_000_000L;

    /** The leave to send one attempt. Its connector asks, on any thread, whether that is called off. */
    final class Mandate implements BooleanSupplier {
        private volatile long givenIn = session;
        private volatile @Nullable String calledOff;
        private volatile @Nullable String refusal;
        private final long leaseNanos;

        private Mandate(long leaseNanos) {
            this.leaseNanos = leaseNanos;
        }

        /** The present session's leader still waits for the attempt. */
        void renew() {
            givenIn = session;
        }

        void callOff() {
            calledOff = " had lost touch with its depot, or its line is too slow";
        }

        void stop(String why) {
            refusal = why;
        }

        /** Why its command was refused while the attempt was under way, or null. */
        @Nullable
        String refusal() {
            return refusal;
        }

        /** Why it was called off, to follow its host's name, or null. */
        @Nullable
        String calledOff() {
            return calledOff;
        }

        private boolean leased() {
            Moment since = leasedSince;
            return since != null && !isOver(since, leaseNanos);
        }

        @Override
        public boolean getAsBoolean() {
            // In this order, so that a later session's lease cannot count for this one.
            if (!leased() || givenIn != session) {
                callOff();
            } else if (env.eras().failovers().split()) {
                calledOff = " has seen both sites fail over";
            }
            return calledOff != null || refusal != null;
        }
    }

    /** By both clocks, since the monotonic one stands still while its machine is suspended. */
    private record Moment(long nanos, long micros) {}

    private final Env env;
    private final Runnable renew;
    private final ArrayDeque<Moment> asked = new ArrayDeque<>();
    private final Map<Mandate, Runnable> waiting = new LinkedHashMap<>();
    private long neededNanos;
    private volatile long session;
    private volatile @Nullable Moment leasedSince;

    /** Becomes the lease's start at the next frame that only a leader sends. One that was deposed still tells the time. */
    private @Nullable Moment answered;

    /** {@code renew} sends the leader a beat at once. */
    CommandLeases(Env env, Runnable renew) {
        this.env = env;
        this.renew = renew;
        this.neededNanos = env.nanos() - KEPT_NANOS;
    }

    /** Runs that once the host has a lease, or has asked for one in vain. */
    void awaitLease(Mandate mandate, Runnable start) {
        neededNanos = env.nanos();
        if (mandate.leased()) {
            start.run();
            return;
        }
        waiting.put(mandate, start);
        if (waiting.size() == 1) {
            renew.run();
        }
        env.schedule(mandate.leaseNanos, () -> endWait(mandate));
    }

    private void endWait(Mandate mandate) {
        Runnable start = waiting.remove(mandate);
        if (start != null) {
            start.run();
        }
    }

    boolean neededLately() {
        return env.nanos() - neededNanos < KEPT_NANOS;
    }

    Mandate give(int putOff) {
        return new Mandate(Lease.nanos(putOff));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the host's thread writes it.
    void sessionEnded() {
        session++;
        leasedSince = null;
        answered = null;
        asked.clear();
        List.copyOf(waiting.keySet()).forEach(this::endWait);
    }

    /** The host is about to send its leader an offer or a beat. Gives the number by which the answer is known. */
    long ask() {
        asked.removeIf(since -> isOver(since, Lease.nanos(Lease.MOST_EXTENSIONS)));
        Moment now = new Moment(env.nanos(), env.micros());
        asked.add(now);
        return now.nanos;
    }

    void answered(long askedNanos) {
        while (!asked.isEmpty() && asked.element().nanos - askedNanos <= 0) {
            answered = asked.remove();
        }
    }

    void heardLeader() {
        leasedSince = answered;
        if (!waiting.isEmpty()) {
            waiting.keySet().stream().filter(Mandate::leased).toList().forEach(this::endWait);
        }
    }

    private boolean isOver(Moment since, long leaseNanos) {
        return env.nanos() - since.nanos > leaseNanos || env.micros() - since.micros > leaseNanos / 1_000;
    }
}
