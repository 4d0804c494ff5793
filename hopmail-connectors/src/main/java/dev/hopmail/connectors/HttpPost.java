package dev.hopmail.connectors;

import dev.hopmail.api.AttemptException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 request, sent at most once on a connection that carries no other, so that any answer is its own.
 *
 * <p>It ends only once that connection is closed or {@linkplain KeptConnections kept}. Unless the endpoint said that it
 * is done, the connection is aborted: after an ordinary close, even of a killed process, the kernel would go on resending the request for a minute.
 */
final class HttpPost extends SimpleChannelInboundHandler<HttpObject> {
    static final EventLoop LOOP = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("webhook", true), NioIoHandler.newFactory())
            .next();

    private final Endpoint url;
    private final Duration timeout;
    private final BooleanSupplier late;
    private final WebhookAnswer answer;
    private final KeptConnections kept;
    private final InetSocketAddress address;
    private final AnswerDecoder decoder = new AnswerDecoder();
    private final CompletableFuture<WebhookAnswer> result = new CompletableFuture<>();
    // Only the loop touches these.
    private @Nullable Channel channel;
    private @Nullable ChannelFuture written;
    private long sentNanos;
    private boolean reused;
    private boolean staysOpen;
    private boolean sent;
    private boolean ended;
    private boolean closeNotified;

    HttpPost(
            Endpoint url,
            Duration timeout,
            BooleanSupplier late,
            WebhookAnswer answer,
            KeptConnections kept,
            InetSocketAddress address) {
        this.kept = kept;
        this.address = address;
        this.url = url;
        this.timeout = timeout;
        this.late = late;
        this.answer = answer;
    }

    /**
     * On the loop. Fails only with {@link AttemptException}.
     *
     * @param connectNanos within which the request must have been written, out of {@code leftNanos} for the answer
     */
    CompletableFuture<WebhookAnswer> send(
            @Nullable ClientTls security, FullHttpRequest request, long connectNanos, long leftNanos) {
        String within = " within " + timeout.toMillis() + " ms";
        Future<?> whole = LOOP.schedule(() -> fail(within), leftNanos, TimeUnit.NANOSECONDS);
        Future<?> unsent = LOOP.schedule(
                () -> {
                    if (!sent) {
                        fail(within);
                    }
                },
                connectNanos,
                TimeUnit.NANOSECONDS);
        try {
            Channel idle = kept.take(url, address);
            if (idle == null) {
                connect(security, request);
            } else {
                reuse(idle, security, request);
            }
        } catch (RuntimeException e) {
            fail(": " + e);
        }
        return result.whenComplete((_, _) -> List.of(whole, unsent).forEach(timer -> timer.cancel(false)));
    }

    private void reuse(Channel idle, @Nullable ClientTls security, FullHttpRequest request) {
        channel = idle;
        reused = true;
        idle.pipeline().addLast(decoder, this);
        if (security == null) {
            write(request);
        } else {
            writeIfTrusted(security, idle.pipeline().get(SslHandler.class), request);
        }
    }

    private void connect(@Nullable ClientTls security, FullHttpRequest request) {
        SslHandler tls = security == null ? null : security.handler(address.getPort());
        ChannelFuture connecting = new Bootstrap()
                .group(LOOP)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        channel = opened;
                        if (tls != null) {
                            opened.pipeline().addLast(tls);
                        }
                        opened.pipeline().addLast(new HttpRequestEncoder(), decoder, HttpPost.this);
                    }
                })
                .connect(address);
        var _ = connecting.addListener(connected -> {
            if (!connected.isSuccess()) {
                LOOP.execute(() -> fail(": " + connected.cause()));
            } else if (tls == null) {
                write(request);
            } else {
                var _ = tls.handshakeFuture().addListener(shaken -> {
                    if (shaken.isSuccess()) {
                        writeIfTrusted(Objects.requireNonNull(security), tls, request);
                    } else {
                        fail(": " + shaken.cause());
                    }
                });
            }
        });
    }

    private void writeIfTrusted(ClientTls security, SslHandler tls, FullHttpRequest request) {
        try {
            security.checkPeer(tls);
        } catch (SSLPeerUnverifiedException e) {
            fail(": " + e);
            return;
        }
        write(request);
    }

    private void write(FullHttpRequest request) {
        if (late.getAsBoolean()) {
            end(AttemptException.notSent("not sent: no connection to " + url.authority() + " in time"));
        } else if (!ended) {
            sent = true;
            sentNanos = System.nanoTime();
            written = Objects.requireNonNull(channel).writeAndFlush(request);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (ended) {
            return;
        } else if (!sent || part.decoderResult().isFailure()) {
            fail(": what it sent is no answer to the request: " + part.decoderResult());
            return;
        }
        if (part instanceof HttpResponse response) {
            answer.begin(response);
            staysOpen = HttpUtil.isKeepAlive(response);
        }
        if (part instanceof HttpContent content) {
            answer.add(content.content(), why -> fail(": " + why));
        }
        if (part instanceof LastHttpContent && !answer.interim()) {
            if (!closeNotified) {
                answer.lacksCloseNotify();
            }
            end(null);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(": the connection was closed");
    }

    /** An answer with no length ends with its connection, and under TLS its sender may wait for this end to close first. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!ended && event instanceof SslCloseCompletionEvent closed && closed.isSuccess()) {
            closeNotified = true;
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!reused && !answer.begun() && refusesCertificate(cause.getCause())) {
            sent = false;
        }
        fail(": " + cause);
    }

    /** In TLS 1.3 a client writes before it hears that its handshake has failed. The JDK names an alert only in its message. */
    private static boolean refusesCertificate(@Nullable Throwable cause) {
        return cause instanceof SSLHandshakeException
                && String.valueOf(cause.getMessage())
                        .matches(".*Received fatal alert: (certificate_\\w+|\\w+_certificate|unknown_ca)");
    }

    private void fail(String how) {
        if (reused && sent && !ended) {
            kept.distrust();
        }
        end(
                sent
                        ? AttemptException.uncertain("no answer from " + url.authority() + how)
                        : AttemptException.notSent("not sent: cannot connect to " + url.authority() + how));
    }

    /** Whether both ends are between requests, and the endpoint has not said that it will close. */
    private boolean isClean() {
        return staysOpen && !closeNotified && decoder.atEnd() && written != null && written.isSuccess();
    }

    private void end(@Nullable AttemptException failure) {
        if (ended) {
            return;
        }
        ended = true;
        answer.end(failure == null);
        Runnable tell = failure == null ? () -> result.complete(answer) : () -> result.completeExceptionally(failure);
        if (channel == null || !channel.isOpen()) {
            tell.run();
        } else if (failure == null && answer.done() && isClean() && kept.keep(url, address, channel, sentNanos)) {
            tell.run();
        } else if (failure == null && answer.done()) {
            channel.config().setOption(ChannelOption.SO_LINGER, -1);
            var _ = channel.close().addListener(_ -> tell.run());
        } else {
            // From below TLS, which would first try to say goodbye.
            var _ = channel.pipeline().firstContext().close().addListener(_ -> tell.run());
        }
    }
}
