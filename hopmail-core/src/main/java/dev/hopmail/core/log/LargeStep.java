package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Turnstile;

/** A member's place at a turnstile, for the steps of sending or applying that are too large for its own windows. */
final class LargeStep {
    private static final long LARGE_BYTES = 4 << 20;
    private static final long ROOM_BYTES = 32 << 20;

    private final Env env;
    private final Turnstile turnstile;
    /** Of the step that has a place, or 0. */
    private long bytes;

    LargeStep(Env env, Turnstile turnstile) {
        this.env = env;
        this.turnstile = turnstile;
    }

    static boolean isLarge(long bytes) {
        return bytes > LARGE_BYTES;
    }

    /** Whether a large step may begin. If not, it must be asked for again soon. */
    boolean begin(long stepBytes) {
        bytes = stepBytes;
        return turnstile.enter(this, bytes, ROOM_BYTES, env.nanos());
    }

    /** Keeps the place of one that takes long. */
    void renew() {
        begin(bytes);
    }

    void end() {
        if (bytes > 0) {
            bytes = 0;
            turnstile.leave(this);
        }
    }
}
