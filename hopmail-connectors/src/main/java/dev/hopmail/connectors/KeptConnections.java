package dev.hopmail.connectors;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One webhook's idle connections, used only on {@link HttpPost#LOOP}.
 *
 * <p>A request that meets a closing connection looks just like one whose answer was lost. So connections are kept only
 * for as long as the user has declared that the endpoint keeps them, and not at all once it has been seen not to.
 * Unless that is declared, none is kept. journal/interfaces.md has the gain.
 */
final class KeptConnections {
    private static final long DISTRUST_NANOS = TimeUnit.MINUTES.toNanos(10);

    private record Peer(Endpoint url, InetSocketAddress address) {}

    private final long keptNanos;
    private final Map<Peer, SequencedSet<Idle>> idle = new HashMap<>();
    private long trustedFromNanos = System.nanoTime();
    private boolean sweeping;

    KeptConnections(Duration kept) {
        keptNanos = kept.toNanos();
    }

    /**
     * Takes the connection from its last handler, or says that it does not.
     *
     * @param sentNanos when its last request was written. The endpoint's idle time began later, however long this host
     *     took to read the answer.
     */
    boolean keep(Endpoint url, InetSocketAddress address, Channel channel, long sentNanos) {
        if (!usable(sentNanos)) {
            return false;
        }
        Idle kept = new Idle(new Peer(url, address), channel, sentNanos);
        channel.pipeline().replace(HttpPost.class, null, kept);
        channel.pipeline().remove(AnswerDecoder.class);
        idle.computeIfAbsent(kept.peer, _ -> new LinkedHashSet<>()).add(kept);
        sweepLater();
        return true;
    }

    /** The newest, with no decoder and no last handler. */
    @Nullable
    Channel take(Endpoint url, InetSocketAddress address) {
        SequencedSet<Idle> some = idle.get(new Peer(url, address));
        while (some != null && !some.isEmpty()) {
            Idle newest = some.removeLast();
            if (newest.channel.isActive() && usable(newest.sentNanos)) {
                newest.channel.pipeline().remove(newest);
                return newest.channel;
            }
            newest.close();
        }
        return null;
    }

    /** The endpoint has not kept a connection as declared. */
    void distrust() {
        trustedFromNanos = System.nanoTime() + DISTRUST_NANOS;
    }

    private boolean usable(long sentNanos) {
        long now = System.nanoTime();
        return now - sentNanos < keptNanos && now - trustedFromNanos >= 0;
    }

    private void sweepLater() {
        if (!sweeping && !idle.isEmpty()) {
            sweeping = true;
            var _ = HttpPost.LOOP.schedule(this::sweep, keptNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void sweep() {
        sweeping = false;
        List<Idle> expired = idle.values().stream()
                .flatMap(SequencedSet::stream)
                .filter(kept -> !usable(kept.sentNanos))
                .toList();
        expired.forEach(Idle::close);
        idle.values().removeIf(SequencedSet::isEmpty);
        sweepLater();
    }

    /** Whatever arrives now is no answer to the next request. */
    private final class Idle extends ChannelInboundHandlerAdapter {
        final Peer peer;
        final Channel channel;
        final long sentNanos;

        Idle(Peer peer, Channel channel, long sentNanos) {
            this.peer = peer;
            this.channel = channel;
            this.sentNanos = sentNanos;
        }

        /** Says whether it was still kept. */
        private boolean forget() {
            SequencedSet<Idle> some = idle.get(peer);
            return some != null && some.remove(this);
        }

        void close() {
            forget();
            if (channel.isOpen()) {
                channel.config().setOption(ChannelOption.SO_LINGER, -1);
                var _ = channel.close();
            }
        }

        private void broken() {
            if (forget() && usable(sentNanos)) {
                distrust();
            }
            var _ = channel.close();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
            broken();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            broken();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslCloseCompletionEvent) {
                broken();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            broken();
        }
    }
}
