package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.Connector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Posts each command to one URL, as JSON, with its id as the idempotency key.
 *
 * <p>The JDK's client can repeat a request by itself: after a redirect or a challenge, on an HTTP/2 stream that the
 * peer calls unprocessed, and on a closed connection if {@code jdk.httpclient.enableAllMethodRetry} is set. So this
 * speaks HTTP/1.1, follows nothing, and hands over a body that can be sent only once.
 */
final class Webhook implements Connector {
    private static final int DETAIL_BYTES = 1_000;

    // An earlier attempt may have acted, so only the endpoint's own verdicts end the retries. A 401 or a 404 may come
    // from a proxy in front of it, and a 409 means that the earlier attempt is still running.
    private static final Set<Integer> VERDICTS = Set.of(400, 412, 422);

    private final URI url;
    private final boolean storesIds;
    private final Duration timeout;
    private final Optional<String> token;
    private @Nullable HttpClient pooled;

    Webhook(URI url, Settings settings) {
        this.url = url;
        storesIds = settings.flag("stores_ids");
        timeout = settings.timeout();
        token = settings.text("token_file").map(file -> readToken(Path.of(file), settings));
    }

    private static String readToken(Path file, Settings settings) {
        String token;
        try {
            token = Files.readString(file).replace("\uFEFF", "").strip();
        } catch (IOException e) {
            throw settings.wrong("token_file", "cannot be read: " + e);
        }
        if (!token.matches("\\p{Graph}+")) {
            throw settings.wrong("token_file", "must hold one line of ASCII without spaces");
        }
        return token;
    }

    @Override
    public boolean storesIds() {
        return storesIds;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        SingleUseBody body;
        try {
            body = new SingleUseBody(json(command));
        } catch (JacksonException e) {
            return CompletableFuture.completedFuture(
                    new Result(false, "not sent: the command is not JSON: " + e.getOriginalMessage()));
        }
        // A kept connection may have been closed by the other end. That costs an endpoint that stores ids one retry,
        // but would cost any other an unknown outcome, so those get a new connection each time.
        HttpClient client = storesIds ? pooled() : newClient();
        ByteArrayOutputStream detail = new ByteArrayOutputStream();
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(
                request(command, body),
                HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk -> chunk.ifPresent(
                        bytes -> detail.write(bytes, 0, Math.min(bytes.length, DETAIL_BYTES - detail.size())))));
        return exchange.thenApply(response ->
                        result(response.statusCode(), detail.toString(UTF_8).strip()))
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> {
                    exchange.cancel(true);
                    if (!storesIds) {
                        client.shutdownNow();
                    }
                })
                .exceptionallyCompose(failure -> !storesIds && couldNotConnect(failure) && body.withhold()
                        ? CompletableFuture.completedFuture(new Result(
                                false, "not sent: cannot connect to " + url.getAuthority() + ": " + failure.getCause()))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean couldNotConnect(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause instanceof ConnectException
                || cause instanceof HttpConnectTimeoutException
                || cause instanceof SSLHandshakeException;
    }

    private Result result(int status, String detail) {
        if (status / 100 == 2) {
            return new Result(true, detail);
        }
        String answer = ("HTTP " + status + " " + detail).strip();
        if (storesIds ? VERDICTS.contains(status) : status / 100 == 4) {
            return new Result(false, answer);
        }
        // A server error or a redirect does not say whether the device acted.
        throw new CompletionException(new IOException(answer));
    }

    private HttpRequest request(Command command, SingleUseBody body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", '"' + headerText(command.id()) + '"')
                .header("Hopmail-Agent", headerText(command.agent()))
                .header("Hopmail-Incarnation", Long.toString(command.incarnation()));
        token.ifPresent(secret -> request.header("Authorization", "Bearer " + secret));
        return request.POST(body).build();
    }

    private static String headerText(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    // The incarnation is not in the body: endpoints compare the bodies sent under one key, and it changes with a hop.
    private static byte[] json(Command command) {
        JsonMapper mapper = JsonMapper.shared();
        ObjectNode body = mapper.createObjectNode()
                .put("id", command.id())
                .put("agent", command.agent())
                .put("device", command.device())
                .put("kind", command.payload().kind());
        if (command.payload().is(byte[].class)) {
            body.put("command", command.payload().bytes());
        } else {
            body.set("command", mapper.readTree(command.payload().bytes()));
        }
        return mapper.writeValueAsBytes(body);
    }

    // Made on first use, since most hosts never operate anything and a client costs threads.
    private synchronized HttpClient pooled() {
        if (pooled == null) {
            pooled = newClient();
        }
        return pooled;
    }

    private HttpClient newClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .connectTimeout(timeout.dividedBy(2))
                .build();
    }
}
