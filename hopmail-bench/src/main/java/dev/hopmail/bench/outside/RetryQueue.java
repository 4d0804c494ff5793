package dev.hopmail.bench.outside;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One outside sender's refused attempts, which are tried again in turn and a few at a time. Otherwise a sender that is
 * refused by many agents would spend the bench's processors, and the servers', on asking again.
 */
final class RetryQueue {
    static final int AT_ONCE = 128;

    private final Executor afterPause;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    RetryQueue() {
        this(CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run));
    }

    RetryQueue(Executor afterPause) {
        this.afterPause = afterPause;
    }

    /** Runs the retry after a pause. It must lead to one call of {@link #answered}. */
    synchronized void add(Runnable retry) {
        waiting.add(retry);
        startNext();
    }

    synchronized void answered() {
        running--;
        startNext();
    }

    private void startNext() {
        if (running < AT_ONCE && !waiting.isEmpty()) {
            running++;
            afterPause.execute(waiting.remove());
        }
    }
}
