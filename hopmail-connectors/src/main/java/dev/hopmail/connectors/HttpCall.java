package dev.hopmail.connectors;

import dev.hopmail.api.AttemptException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt at a webhook: it offers the request to each of the host's addresses in turn, until one has been sent it. */
final class HttpCall {
    private record Route(
            List<InetSocketAddress> addresses, @Nullable ClientTls tls, FullHttpRequest request) {}

    private final Endpoint url;
    private final Duration timeout;
    private final BooleanSupplier late;
    private final WebhookAnswer answer;
    private final KeptConnections kept;
    private final long dueNanos;

    HttpCall(Endpoint url, Duration timeout, BooleanSupplier late, WebhookAnswer answer, KeptConnections kept) {
        this.kept = kept;
        this.url = url;
        this.timeout = timeout;
        this.late = late;
        this.answer = answer;
        this.dueNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Fails only with {@link AttemptException}. The headers' supplier may block. */
    CompletableFuture<WebhookAnswer> send(Supplier<HttpHeaders> headers, byte[] body) {
        return CompletableFuture.supplyAsync(() -> route(request(headers.get(), body)), Thread::startVirtualThread)
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(failure -> {
                    throw notSent(failure instanceof CompletionException ? failure.getCause() : failure);
                })
                .thenComposeAsync(route -> post(route, 0), HttpPost.LOOP);
    }

    private AttemptException notSent(@Nullable Throwable cause) {
        String unreached = "not sent: cannot connect to " + url.authority();
        return AttemptException.notSent(
                switch (cause) {
                    case TimeoutException _ -> unreached + " within " + timeout.toMillis() + " ms";
                    case RuntimeException wrong -> "not sent: " + wrong.getMessage();
                    case null, default -> unreached + ": " + cause;
                });
    }

    private Route route(FullHttpRequest request) {
        try {
            return new Route(url.addresses(url.secure() ? 443 : 80), url.secure() ? new ClientTls(url) : null, request);
        } catch (IOException | NoSuchAlgorithmException e) {
            throw new CompletionException(e);
        }
    }

    private FullHttpRequest request(HttpHeaders headers, byte[] body) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, url.target(), Unpooled.wrappedBuffer(body));
        request.headers()
                .set("Host", url.authority())
                .set("User-Agent", "Hopmail")
                // Without this header a server may choose any encoding.
                .set("Accept-Encoding", "identity")
                .setInt("Content-Length", body.length)
                .add(headers);
        return request;
    }

    private CompletableFuture<WebhookAnswer> post(Route route, int index) {
        long leftNanos = dueNanos - System.nanoTime();
        int untried = route.addresses().size() - index;
        // The time is shared out, or an address that never answers would leave none for the next.
        return new HttpPost(url, timeout, late, answer, kept, route.addresses().get(index))
                .send(route.tls(), route.request(), leftNanos / untried, leftNanos)
                .exceptionallyCompose(failure -> untried > 1
                                && failure.getCause() instanceof AttemptException attempt
                                && attempt.reach() == AttemptException.Reach.NOT_SENT
                                && !late.getAsBoolean()
                        ? post(route, index + 1)
                        : CompletableFuture.failedFuture(failure));
    }
}
