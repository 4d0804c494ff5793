package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.core.node.BytePool;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Leases a host's pool to the connectors that are about to make a large value, in the order of asking. */
final class Readings {
    /** With those that wait for their depot. */
    static final long MOST_BYTES = 32 << 20;

    private record Ask(Lease lease, long bytes, CompletableFuture<Void> granted) {}

    private final Executor hostThread;
    private final BytePool pool;
    private final BytePool.Account account;
    private final ArrayDeque<Ask> asks = new ArrayDeque<>();

    Readings(Executor hostThread, BytePool pool) {
        this.hostThread = hostThread;
        this.pool = pool;
        this.account = account(pool);
    }

    static BytePool.Account account(BytePool pool) {
        return pool.account("readings");
    }

    /** Called in each burst. */
    void proceed() {
        for (Ask ask = asks.peek(); ask != null && ask.lease().grow(ask.bytes()); ask = asks.peek()) {
            asks.remove().granted().complete(null);
        }
    }

    /** One attempt's. */
    final class Lease implements Connector.Room {
        private long bytes;
        private boolean ended;

        @Override
        public CompletableFuture<Void> reserve(int more) {
            Ask ask = new Ask(this, Math.clamp(more, 0, Limits.MESSAGE_BYTES), new CompletableFuture<>());
            hostThread.execute(() -> {
                asks.add(ask);
                proceed();
            });
            return ask.granted();
        }

        private boolean grow(long more) {
            if (ended) {
                return true;
            }
            boolean taken = account.tryTake(more, Math.min(MOST_BYTES, pool.capacity() / 16));
            bytes += taken ? more : 0;
            return taken;
        }

        /** On the host's thread, once the reading has been passed on. */
        void end() {
            ended = true;
            account.add(-bytes);
            proceed();
        }
    }
}
