package dev.hopmail.runtime.net;

import dev.hopmail.runtime.CoreWaits;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which thread runs a loop. It stays the same, unless it is caught in a task that blocks, and another takes over. */
final class LoopHandover {
    /** A task that is still running this long after a look first found it has blocked. */
    private static final long BLOCKED_NANOS = 20_000_000;
    /** After a look that found no task. Each look costs a quiet process a wake-up. */
    private static final long LOOK_NANOS = 50_000_000;

    private static final long NO_TASK = 0;

    /** Unwinds a thread whose loop has gone on without it. */
    private static final class Relieved extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final String name;
    private final Poller poller;
    private final Runnable loop;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CountDownLatch ended = new CountDownLatch(1);
    // Whoever clears a task's number has the loop, and sees all that was done before the number was set.
    private final AtomicLong risked = new AtomicLong(NO_TASK);
    private final CoreWaits coreWaits = new CoreWaits();
    private @Nullable Thread risking;
    private long risks;
    private Consumer<Throwable> onBug = Halt::because;

    /** Each thread that takes over calls {@code loop} afresh. */
    LoopHandover(String name, Poller poller, Runnable loop) {
        this.name = name;
        this.poller = poller;
        this.loop = loop;
    }

    /** Sets what follows a failure of the loop's own code, in place of halting. Call it before {@link #start}. */
    void onBug(Consumer<Throwable> stopNode) {
        onBug = stopNode;
    }

    void failed(Throwable bug) {
        onBug.accept(bug);
    }

    /** Does nothing the second time. */
    void start() {
        if (started.compareAndSet(false, true)) {
            handTo(new FastThreadLocalThread(
                    () -> {
                        poller.begin();
                        steer();
                    },
                    name));
        }
    }

    private void handTo(Thread thread) {
        try {
            poller.moveTo(thread);
            thread.setDaemon(true);
            thread.start();
        } catch (OutOfMemoryError e) {
            ended.countDown();
            failed(e);
        }
    }

    private void steer() {
        try {
            loop.run();
            ended.countDown();
        } catch (Relieved _) {
            // Its task is done, and nothing else is this thread's any more.
        } catch (Throwable bug) {
            windUp(bug);
        }
    }

    /** The node has been told to stop, so the loop only ends its calls and links. */
    private void windUp(Throwable bug) {
        try {
            failed(bug);
            loop.run();
        } finally {
            ended.countDown();
        }
    }

    /**
     * Runs a task that touches nothing of the loop's, and is expected to be quick. If it is not, the loop moves to
     * another thread and this call never returns, so the caller must leave everything in order beforehand.
     */
    void risk(Runnable task) {
        long number = ++risks;
        if (number == 1) {
            Thread.ofPlatform().daemon().name(name + "-lookout").start(this::watch);
        }
        if (!Thread.currentThread().equals(risking)) {
            risking = Thread.currentThread();
            coreWaits.enrol();
        }
        risked.set(number);
        task.run();
        if (!risked.compareAndSet(number, NO_TASK)) {
            throw new Relieved();
        }
    }

    /** Moves the loop to a new thread. This call never returns, so the caller must leave everything in order. */
    void renew() {
        handTo(new FastThreadLocalThread(this::steer, name));
        throw new Relieved();
    }

    private void watch() {
        for (long seen = NO_TASK; ended.getCount() > 0; seen = risked.get()) {
            if (seen == NO_TASK) {
                LockSupport.parkNanos(LOOK_NANOS);
            } else if (blocks(seen) && risked.compareAndSet(seen, NO_TASK)) {
                handTo(new FastThreadLocalThread(this::steer, name));
            }
        }
    }

    /** A task that only waits for a core has not blocked, and another thread would do no better. */
    private boolean blocks(long task) {
        Thread thread = Objects.requireNonNull(risking);
        CoreWaits.Times before = coreWaits.of(thread);
        do {
            LockSupport.parkNanos(BLOCKED_NANOS);
        } while (risked.get() == task
                && coreWaits.wantsCore(thread)
                && coreWaits.of(thread).since(before).runNanos() < BLOCKED_NANOS / 2);
        return risked.get() == task;
    }

    void awaitEnd() {
        try {
            ended.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
