package dev.hopmail.runtime.log;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one destination on a thread of its own, so that no caller waits for that destination. When it is full it drops
 * its oldest lines, since the newest say why a process ended.
 */
final class LogQueue {
    static final int CAPACITY_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 64;

    private record Write(int bytes, long lines, Runnable action) {}

    private final String threadName;
    private final LongConsumer reportGap;
    private final ArrayDeque<Write> waiting = new ArrayDeque<>();
    private @Nullable Thread writer;
    private boolean writing;
    private long bytes;
    private long dropped;
    private long reported;

    /** {@code reportGap} writes how many lines are missing at that place in the destination. */
    LogQueue(String threadName, LongConsumer reportGap) {
        this.threadName = threadName;
        this.reportGap = reportGap;
    }

    synchronized void add(int size, long lines, Runnable action) {
        Write write = new Write(size + OVERHEAD_BYTES, lines, action);
        bytes += write.bytes();
        while (bytes > CAPACITY_BYTES && !waiting.isEmpty()) {
            Write oldest = waiting.remove();
            bytes -= oldest.bytes();
            dropped += oldest.lines();
        }
        waiting.add(write);
        if (writer == null) {
            writer = Thread.ofPlatform().daemon().name(threadName).start(this::writeForever);
        }
        notifyAll();
    }

    synchronized long droppedLines() {
        return dropped;
    }

    /** Gives false if something is still unwritten after that long. */
    synchronized boolean awaitWritten(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (writing || !waiting.isEmpty()) {
            long left = deadline - System.nanoTime();
            if (left <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, left);
        }
        return true;
    }

    private void writeForever() {
        while (true) {
            try {
                next().run();
            } catch (InterruptedException _) {
                // An agent's code can interrupt any thread, and the log must outlive that.
            }
        }
    }

    private synchronized Runnable next() throws InterruptedException {
        writing = false;
        while (waiting.isEmpty()) {
            notifyAll();
            wait();
        }
        writing = true;
        long gap = dropped - reported;
        if (gap > 0) {
            reported = dropped;
            return () -> reportGap.accept(gap);
        }
        Write write = waiting.remove();
        bytes -= write.bytes();
        return write.action();
    }
}
