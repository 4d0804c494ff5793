package dev.hopmail.runtime.operate;

import dev.hopmail.core.cluster.District;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Ends a drain that another process of this host asked for as it was shut down. A host cannot tell that from an
 * operator's drain, but the roster can, and lets an operator's stand.
 */
public final class StrayDrains {
    private static final Duration POLL = Duration.ofMillis(500);
    /** A whole region may be draining, and each of its hosts hears of every new map. */
    private static final Duration REST = Duration.ofSeconds(10);

    private final ShutdownDrain drain;
    private final BooleanSupplier inSession;
    // One that waits stands for all that come after it.
    private final Executor undos = new ThreadPoolExecutor(
            0,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Thread.ofPlatform().daemon().name("stray-drain").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    public StrayDrains(ShutdownDrain drain, BooleanSupplier inSession) {
        this.drain = drain;
        this.inSession = inSession;
    }

    /** Never blocks. */
    public void heard(District district) {
        if (district.draining()) {
            undos.execute(this::undo);
        }
    }

    private void undo() {
        try {
            // The other process keeps the session while it hands its agents over.
            while (!inSession.getAsBoolean()) {
                Thread.sleep(POLL);
            }
            drain.undoEarlier();
            Thread.sleep(REST);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
