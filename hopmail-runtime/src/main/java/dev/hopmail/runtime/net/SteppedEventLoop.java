package dev.hopmail.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Netty's side of a {@link NodeLoop}, which steps it. Unlike Netty's own manual loop, it can move to another thread. */
final class SteppedEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Promise<Void> terminated = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
    private final Wait wait = new Wait();
    private final BooleanSupplier idle;
    private final IoHandler poller;
    private volatile @Nullable Thread owner;
    private volatile boolean stopping;

    /** It sleeps only while {@code idle}. Whoever makes that false from another thread must call {@link #wakeUp}. */
    SteppedEventLoop(IoHandlerFactory pollers, BooleanSupplier idle) {
        this.idle = idle;
        poller = pollers.newHandler(this);
    }

    /** Never during a {@link #step}. */
    void moveTo(Thread thread) {
        owner = thread;
    }

    /** On its own thread, before the first step. */
    void begin() {
        poller.initialize();
    }

    /** Waits up to that long for the sockets, and then does what is ready. */
    void step(long mostNanos) {
        // Netty asks for delays by this clock, not by its own, which starts at zero. Mixed, every wait is zero.
        long now = System.nanoTime();
        wait.nanos = mostNanos <= 0 ? 0 : Math.min(mostNanos, delayNanos(now, mostNanos));
        wait.deadline = now + wait.nanos;
        poller.run(wait);
        runTasks();
    }

    private void runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            safeExecute(task);
        }
    }

    void wakeUp() {
        if (!stopping) {
            poller.wakeup();
        }
    }

    /** Closes its channels and frees its poller. On its own thread. */
    void stop() {
        stopping = true;
        poller.prepareToDestroy();
        runTasks();
        terminated.setSuccess(null);
        runTasks();
        cancelScheduledTasks();
        poller.destroy();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (inEventLoop()) {
            return;
        }
        if (terminated.isDone() && tasks.remove(task)) {
            throw new RejectedExecutionException("the loop has stopped");
        }
        wakeUp();
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner);
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        Promise<IoRegistration> registered = newPromise();
        // Channels ask only from this loop's thread.
        try {
            return registered.setSuccess(poller.register(handle));
        } catch (Exception e) {
            return registered.setFailure(e);
        }
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's interface requires it.
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        return register(promise);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return poller.isCompatible(handleType);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> handlerType) {
        return poller.getClass().equals(handlerType);
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    @Override
    public @Nullable EventLoopGroup parent() {
        return null;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException("only its node's loop stops it");
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        throw new UnsupportedOperationException("only its node's loop stops it");
    }

    @Override
    public boolean isShuttingDown() {
        return stopping;
    }

    @Override
    public boolean isShutdown() {
        return terminated.isDone();
    }

    @Override
    public boolean isTerminated() {
        return terminated.isDone();
    }

    @Override
    public Future<?> terminationFuture() {
        return terminated;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return terminated.await(timeout, unit);
    }

    private final class Wait implements IoHandlerContext {
        long nanos;
        long deadline;

        @Override
        public boolean canBlock() {
            return nanos > 0 && tasks.isEmpty() && idle.getAsBoolean();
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
