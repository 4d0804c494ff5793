package dev.hopmail.runtime.net;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** A thread that waits for the sockets, timers and tasks of one or more nodes, and gives each of them its bursts. */
final class LoopThread {
    private static final long LONGEST_WAIT_NANOS = 1_000_000_000;

    final SteppedEventLoop io = new SteppedEventLoop(Sockets.poller(), this::idle);
    final SocketBuffers buffers = new SocketBuffers();
    final LoopHandover handover;
    final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Its nodes' periodic timers count from here, so they share wake-ups with each other and not with other threads. */
    final long phaseNanos = ThreadLocalRandom.current().nextLong(1L << 40);

    private final Pacer pacer = new Pacer();
    // Newest first, so the exchange comes last and sends at once what the members have just given it.
    private volatile NodeLoop[] loops = {};
    private volatile boolean closing;

    LoopThread(String name) {
        handover = new LoopHandover(name, io, this::run);
    }

    synchronized void add(NodeLoop loop) {
        NodeLoop[] more = new NodeLoop[loops.length + 1];
        more[0] = loop;
        System.arraycopy(loops, 0, more, 1, loops.length);
        loops = more;
        handover.start();
        io.wakeUp();
    }

    private synchronized void remove(NodeLoop loop) {
        loops = Arrays.stream(loops).filter(other -> !other.equals(loop)).toArray(NodeLoop[]::new);
    }

    private void run() {
        while (!closing) {
            turn();
        }
        for (NodeLoop loop : loops) {
            loop.end();
        }
        io.stop();
        ended.complete(null);
    }

    /** A method of its own, or a quiet loop would take minutes to be compiled. */
    private void turn() {
        long pace = 0;
        for (NodeLoop loop : loops) {
            if (loop.closing()) {
                loop.end();
                remove(loop);
            } else {
                loop.burst();
                pace = Math.max(pace, loop.node().paceNanos());
            }
        }
        if (pace > 0) {
            pacer.rest(pace, hasOwnTasks());
        }
        io.step(untilNextTimer());
    }

    private boolean hasOwnTasks() {
        for (NodeLoop loop : loops) {
            if (loop.hasOwnTasks()) {
                return true;
            }
        }
        return false;
    }

    private boolean idle() {
        for (NodeLoop loop : loops) {
            if (!loop.idle()) {
                return false;
            }
        }
        return !closing;
    }

    private long untilNextTimer() {
        long nanos = LONGEST_WAIT_NANOS;
        for (NodeLoop loop : loops) {
            nanos = Math.min(nanos, loop.untilNextTimer());
        }
        return nanos;
    }

    /** Ends it, with any nodes that it still has. From another thread, it waits for that. */
    void close() {
        closing = true;
        // Even if it never served, since only its own thread can free the poller.
        handover.start();
        if (!io.inEventLoop()) {
            io.wakeUp();
            handover.awaitEnd();
        }
    }
}
