package dev.hopmail.connectors;

import dev.hopmail.api.AttemptException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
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
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 request, sent at most once on a connection of its own, so that any answer is its own.
 *
 * <p>It ends only once that connection is closed. Unless the endpoint said that it is done, the connection is aborted:
 * after an ordinary close, even of a killed process, the kernel would go on resending the request for a minute.
 */
final class HttpPost extends SimpleChannelInboundHandler<HttpObject> {
    private static final EventLoop LOOP = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("webhook", true), NioIoHandler.newFactory())
            .next();
    private static final AnswerRoom ROOM = new AnswerRoom(Runtime.getRuntime().maxMemory() / 16);

    private final URI url;
    private final Duration timeout;
    private final BooleanSupplier late;
    private final WebhookAnswer answer;
    private final CompletableFuture<WebhookAnswer> result = new CompletableFuture<>();
    // Only the loop touches these.
    private @Nullable Channel channel;
    private boolean sent;
    private boolean ended;

    HttpPost(URI url, Duration timeout, BooleanSupplier late, WebhookAnswer answer) {
        this.url = URI.create(url.toASCIIString());
        this.timeout = timeout;
        this.late = late;
        this.answer = answer;
    }

    /** Fails only with {@link AttemptException}. The headers' supplier may block. */
    CompletableFuture<WebhookAnswer> send(Supplier<HttpHeaders> headers, byte[] body) {
        long millis = timeout.toMillis();
        Future<?> timer = LOOP.schedule(() -> fail(" within " + millis + " ms"), millis, TimeUnit.MILLISECONDS);
        Thread.startVirtualThread(() -> {
            try {
                FullHttpRequest request = request(headers.get(), body);
                boolean secure = url.getScheme().equalsIgnoreCase("https");
                int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
                InetSocketAddress address = new InetSocketAddress(InetAddress.getByName(url.getHost()), port);
                SslHandler tls = secure ? tls(port) : null;
                LOOP.execute(() -> connect(address, tls, request));
            } catch (IOException | NoSuchAlgorithmException e) {
                LOOP.execute(() -> fail(": " + e));
            } catch (RuntimeException e) {
                LOOP.execute(() -> end(AttemptException.notSent("not sent: " + e.getMessage())));
            }
        });
        return result.whenComplete((_, _) -> timer.cancel(false));
    }

    private FullHttpRequest request(HttpHeaders headers, byte[] body) {
        String target = (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
                + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, target, Unpooled.wrappedBuffer(body));
        request.headers()
                .set("Host", url.getRawAuthority())
                .set("User-Agent", "Hopmail")
                .setInt("Content-Length", body.length)
                .add(headers);
        return request;
    }

    private SslHandler tls(int port) throws NoSuchAlgorithmException {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine(url.getHost(), port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        // The JDK would name only a host that has a dot.
        String name = url.getHost().replaceFirst("\\.$", "");
        if (!NetUtil.isValidIpV4Address(name) && !name.startsWith("[")) {
            parameters.setServerNames(List.of(new SNIHostName(name)));
        }
        engine.setSSLParameters(parameters);
        SslHandler tls = new SslHandler(engine);
        tls.setHandshakeTimeoutMillis(0);
        return tls;
    }

    private void connect(InetSocketAddress address, @Nullable SslHandler tls, FullHttpRequest request) {
        if (ended) {
            return;
        }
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
                        opened.pipeline().addLast(new HttpRequestEncoder(), new AnswerDecoder(), HttpPost.this);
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
                        write(request);
                    } else {
                        fail(": " + shaken.cause());
                    }
                });
            }
        });
    }

    private void write(FullHttpRequest request) {
        if (late.getAsBoolean()) {
            end(AttemptException.notSent("not sent: no connection to " + url.getAuthority() + " in time"));
        } else if (!ended) {
            sent = true;
            var _ = Objects.requireNonNull(channel).writeAndFlush(request);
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
        }
        if (part instanceof HttpContent content) {
            answer.add(content.content());
            ROOM.holds(context.channel(), url, answer.bytes());
        }
        if (part instanceof LastHttpContent && !answer.interim()) {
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
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(": " + cause);
    }

    private void fail(String how) {
        end(
                sent
                        ? AttemptException.uncertain("no answer from " + url.getAuthority() + how)
                        : AttemptException.notSent("not sent: cannot connect to " + url.getAuthority() + how));
    }

    private void end(@Nullable AttemptException failure) {
        if (ended) {
            return;
        }
        ended = true;
        if (channel != null) {
            ROOM.ended(channel);
        }
        Runnable tell = failure == null ? () -> result.complete(answer) : () -> result.completeExceptionally(failure);
        if (channel == null || !channel.isOpen()) {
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
