package dev.hopmail.runtime.net;

import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A test tool's own thread, which it lends to many nodes that only dial. The tool decides when each of them runs. Their
 * code must never block, since no other thread can take over.
 */
public final class LentThread {
    private final Poller poller;
    private final SocketBuffers buffers = new SocketBuffers();
    private final Pacer pacer = new Pacer();

    /** It sleeps only while {@code idle}. Whoever makes that false from another thread must call {@link #wakeUp}. */
    public LentThread(BooleanSupplier idle) {
        poller = new Poller(Sockets.poller(), idle);
    }

    /** On the tool's thread, before the first poll. */
    public void begin() {
        poller.moveTo(Thread.currentThread());
        poller.begin();
    }

    /** Waits up to {@code mostNanos} for a socket. While it is busy, its polls are at least {@code paceNanos} apart. */
    public void poll(long paceNanos, long mostNanos) {
        long start = System.nanoTime();
        pacer.rest(paceNanos, false);
        poller.poll(mostNanos - (System.nanoTime() - start));
    }

    public void wakeUp() {
        poller.wakeUp();
    }

    /** Runs that network's later loops. {@code seat} gets each as it starts, and gives what to call whenever it has work. */
    public void lendTo(Network network, Function<Guest, Runnable> seat) {
        network.threads = name -> new Loan(name, seat);
    }

    /** One node. Only the tool's thread may call it. */
    public static final class Guest {
        private final NodeLoop loop;

        private Guest(NodeLoop loop) {
            this.loop = loop;
        }

        /** Gives it a burst, and says whether it lives on. */
        public boolean run() {
            if (!loop.closing()) {
                loop.burst();
                return true;
            }
            loop.end();
            return false;
        }

        /** After a burst: how long it needs no other, unless it calls. */
        public long restNanos() {
            return loop.idle() ? loop.untilNextTimer() : 0;
        }

        /** After a burst. Its sockets are not watched until its next one. */
        public void ignoreSockets() {
            loop.io().moveTo(loop.ownThread.poller);
        }

        /** Lets the next poll find what has arrived since {@link #ignoreSockets}, before any of the node's timers runs. */
        public void watchSockets() {
            loop.io().step();
        }
    }

    /** What one node takes for a thread of its own. */
    final class Loan extends LoopThread {
        private final Function<Guest, Runnable> seat;

        private Loan(String name, Function<Guest, Runnable> seat) {
            super(name, false, LentThread.this.poller, LentThread.this.buffers);
            this.seat = seat;
        }

        @Override
        synchronized void add(NodeLoop loop) {
            loop.io().onWork = seat.apply(new Guest(loop));
            loop.io().wakeUp();
        }

        @Override
        synchronized void closeSoon() {
            ended.complete(null);
        }

        @Override
        void awaitEnd() {
            ended.join();
        }
    }
}
