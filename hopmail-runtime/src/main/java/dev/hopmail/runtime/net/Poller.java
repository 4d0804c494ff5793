package dev.hopmail.runtime.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Where a {@link LoopThread} waits for all its nodes' sockets. It only finds which are ready: see {@link SocketWatch}. */
final class Poller implements ThreadAwareExecutor {
    private final Wait wait = new Wait();
    private final BooleanSupplier idle;
    private final IoHandler handler;
    private volatile @Nullable Thread owner;
    private volatile boolean stopping;

    /** It sleeps only while {@code idle}. Whoever makes that false from another thread must call {@link #wakeUp}. */
    Poller(IoHandlerFactory handlers, BooleanSupplier idle) {
        this.idle = idle;
        handler = handlers.newHandler(this);
    }

    /** Never during a {@link #poll}. */
    void moveTo(Thread thread) {
        owner = thread;
    }

    /** On its own thread, before the first poll. */
    void begin() {
        handler.initialize();
    }

    /** Waits up to that long for a socket. */
    void poll(long mostNanos) {
        wait.nanos = Math.max(0, mostNanos);
        wait.deadline = System.nanoTime() + wait.nanos;
        handler.run(wait);
    }

    IoRegistration register(IoHandle handle) throws Exception {
        return handler.register(handle);
    }

    IoHandler handler() {
        return handler;
    }

    void wakeUp() {
        if (!stopping) {
            handler.wakeup();
        }
    }

    /** On its own thread. */
    void stop() {
        stopping = true;
        handler.prepareToDestroy();
        handler.destroy();
    }

    @Override
    public boolean isExecutorThread(Thread thread) {
        return thread.equals(owner);
    }

    @Override
    public void execute(Runnable task) {
        throw new UnsupportedOperationException("a socket is watched and given up only on its poller's thread");
    }

    private final class Wait implements IoHandlerContext {
        long nanos;
        long deadline;

        @Override
        public boolean canBlock() {
            return nanos > 0 && idle.getAsBoolean();
        }

        @Override
        public long delayNanos(long now) {
            return Math.max(0, deadline - now);
        }

        @Override
        public long deadlineNanos() {
            return deadline;
        }
    }
}
