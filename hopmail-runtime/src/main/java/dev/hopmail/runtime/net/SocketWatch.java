package dev.hopmail.runtime.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.nio.channels.SelectableChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a channel and the {@link Poller} of whichever thread runs its node. So the poller can change without the
 * channel's knowledge, and a socket is read in its own node's burst.
 */
final class SocketWatch implements IoRegistration {
    private final SteppedEventLoop loop;
    private final IoHandle channel;
    private final IoHandle standIn;
    private IoRegistration registration;
    private @Nullable IoOps wanted;
    private @Nullable IoEvent found;
    private boolean cancelled;

    SocketWatch(SteppedEventLoop loop, IoHandle channel, Poller poller) throws Exception {
        this.loop = loop;
        this.channel = channel;
        this.standIn = channel instanceof NioIoHandle ? new NioStandIn() : new EpollStandIn();
        this.registration = poller.register(standIn);
    }

    /** Lets the channel read or write, as the poller has found that it can. */
    void serve() {
        if (!cancelled) {
            channel.handle(this, Objects.requireNonNull(found));
        }
    }

    /** On the thread that it leaves. */
    void leave() {
        registration.cancel();
    }

    /** On the thread that it joins. A poller reports a socket that was ready before, so nothing is missed. */
    void join(Poller poller) throws Exception {
        registration = poller.register(standIn);
        if (wanted != null) {
            registration.submit(wanted);
        }
    }

    void closeChannel() {
        try {
            channel.close();
        } catch (Exception e) {
            throw new IllegalStateException("a channel reports a failure to close through its future", e);
        }
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's interface requires it.
    public <T> T attachment() {
        return registration.attachment();
    }

    @Override
    public long submit(IoOps ops) {
        wanted = ops;
        return registration.submit(ops);
    }

    @Override
    public boolean isValid() {
        return registration.isValid();
    }

    @Override
    public boolean cancel() {
        cancelled = true;
        loop.forget(this);
        return registration.cancel();
    }

    private class StandIn implements IoHandle {
        @Override
        public void handle(IoRegistration unused, IoEvent event) {
            found = event;
            loop.ready(SocketWatch.this);
        }

        /** Only its node closes the channel. */
        @Override
        public void close() {}
    }

    private final class EpollStandIn extends StandIn implements EpollIoHandle {
        @Override
        public FileDescriptor fd() {
            return ((EpollIoHandle) channel).fd();
        }
    }

    private final class NioStandIn extends StandIn implements NioIoHandle {
        @Override
        public SelectableChannel selectableChannel() {
            return ((NioIoHandle) channel).selectableChannel();
        }
    }
}
