package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Env;

/** Carries the disk's results to a member's thread, until the member no longer wants them. */
final class Callbacks {
    private final Env env;
    private volatile boolean cancelled;

    Callbacks(Env env) {
        this.env = env;
    }

    Env env() {
        return env;
    }

    void post(Runnable callback) {
        if (!cancelled) {
            env.execute(() -> runIfWanted(callback));
        }
    }

    void postAfter(long delayNanos, Runnable callback) {
        post(delayNanos <= 0 ? callback : () -> env.schedule(delayNanos, () -> runIfWanted(callback)));
    }

    private void runIfWanted(Runnable callback) {
        if (!cancelled) {
            callback.run();
        }
    }

    void cancel() {
        cancelled = true;
    }

    boolean cancelled() {
        return cancelled;
    }
}
