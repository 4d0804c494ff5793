package dev.hopmail.core.log;

import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.store.Footprint;

/** A member's lease from its server's pool, for the steps of sending, receiving or applying that are too large for its own windows. */
final class LargeStep {
    private static final long ROOM_BYTES = 32 << 20;
    /** For two other servers at once, so that one thin line holds up nobody else. */
    private static final long ARRIVING_BYTES = 52 << 20;

    private final Env env;
    private final BytePool.Account account;
    private final long roomBytes;
    /** Of the step that has a lease, or 0. */
    private long bytes;

    LargeStep(Env env, BytePool.Account account) {
        this(env, account, ROOM_BYTES);
    }

    private LargeStep(Env env, BytePool.Account account, long roomBytes) {
        this.env = env;
        this.account = account;
        this.roomBytes = roomBytes;
    }

    /** A follower's, for what its leader would like to send. */
    static LargeStep arriving(Env env, BytePool pool) {
        return new LargeStep(env, arrivals(pool), ARRIVING_BYTES);
    }

    /** For what is read from the disk, until it is applied. */
    static BytePool.Account reads(BytePool pool) {
        return pool.account("reads");
    }

    /** For log entries until that server has synced them, and snapshots' chunks until they are sent. */
    static BytePool.Account toward(BytePool pool, String server) {
        return pool.account("toward " + server);
    }

    /** For the entries that other servers may send, until they are synced here. */
    static BytePool.Account arrivals(BytePool pool) {
        return pool.account("arriving entries");
    }

    /** Whether a large step may begin. If not, it must be asked for again soon. */
    boolean begin(long stepBytes) {
        bytes = stepBytes;
        return account.lease(
                this, bytes + Footprint.padding(Math.clamp(bytes, 0, Integer.MAX_VALUE)), roomBytes, env.nanos());
    }

    /** Keeps the lease of one that takes long. */
    void renew() {
        begin(bytes);
    }

    long bytes() {
        return bytes;
    }

    void end() {
        if (bytes > 0) {
            bytes = 0;
            account.release(this);
        }
    }
}
