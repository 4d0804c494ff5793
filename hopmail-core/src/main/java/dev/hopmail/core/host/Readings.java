package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.core.node.BytePool;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Leases a host's pool to the connectors that are about to make a large value, in the order of asking. */
final class Readings {
    /** With those that wait for their depot. */
    static final long MOST_BYTES = 32 << 20;

    // Far longer than making a value takes. A read that never ends must not keep all others waiting.
    private static final long LEASE_NANOS = 60_000_000_000L;

    private final Executor hostThread;
    private final LongSupplier nanos;
    /** In the order in which they got their room. */
    private final SequencedSet<Lease> holders = new LinkedHashSet<>();

    private final BytePool pool;
    private final BytePool.Account account;
    private final ArrayDeque<Lease> line = new ArrayDeque<>();

    Readings(Executor hostThread, LongSupplier nanos, BytePool pool) {
        this.nanos = nanos;
        this.hostThread = hostThread;
        this.pool = pool;
        this.account = account(pool);
    }

    static BytePool.Account account(BytePool pool) {
        return pool.account("readings");
    }

    /** Called in each burst. */
    void proceed() {
        while (!holders.isEmpty() && nanos.getAsLong() - holders.getFirst().grantedNanos > LEASE_NANOS) {
            holders.getFirst().release();
        }
        while (!line.isEmpty() && line.element().take()) {
            line.remove().granted.complete(null);
        }
    }

    /** One attempt's, for the largest size that it has named. It waits only once, since a wait while it holds room could last for ever. */
    final class Lease implements Connector.Room {
        private final CompletableFuture<Void> granted = new CompletableFuture<>();
        private long wanted;
        private long held;
        private long grantedNanos;
        private boolean ended;

        @Override
        public CompletableFuture<Void> reserve(int bytes) {
            hostThread.execute(() -> {
                if (wanted == 0) {
                    line.add(this);
                }
                wanted = Math.max(wanted, Math.clamp(bytes, 1, Limits.MESSAGE_BYTES));
                if (held > 0) {
                    hold(wanted);
                }
                proceed();
            });
            return granted.copy();
        }

        private boolean take() {
            if (!ended && account.tryTake(wanted, Math.min(MOST_BYTES, pool.capacity() / 16))) {
                held = wanted;
                grantedNanos = nanos.getAsLong();
                holders.add(this);
            }
            return ended || held > 0;
        }

        private void hold(long bytes) {
            account.add(bytes - held);
            held = bytes;
        }

        /** On the host's thread, once the reading has been passed on. */
        void end() {
            release();
            proceed();
        }

        private void release() {
            ended = true;
            hold(0);
            holders.remove(this);
        }
    }
}
