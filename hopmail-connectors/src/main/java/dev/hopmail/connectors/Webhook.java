package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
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
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Posts each command to one URL, as JSON, with its id as the idempotency key. Reads go to another, so that an
 * endpoint that knows nothing of them can never take one for a command.
 *
 * <p>The JDK's client can repeat a request by itself: after a redirect or a challenge, on an HTTP/2 stream that the
 * peer calls unprocessed, and on a closed connection if {@code jdk.httpclient.enableAllMethodRetry} is set. So this
 * speaks HTTP/1.1, follows nothing, and hands over a body that can be sent only once.
 */
final class Webhook implements Connector {
    private final URI url;
    private final Optional<URI> readUrl;
    private final Set<String> devices;
    private final boolean storesIds;
    private final Duration timeout;
    private final Optional<Path> tokenFile;
    private @Nullable HttpClient pooled;

    Webhook(URI url, Settings settings) {
        this.url = url;
        readUrl = settings.url("read_url");
        if (readUrl.isPresent()
                && (readUrl.get().equals(url)
                        || !String.valueOf(readUrl.get().getScheme()).matches("(?i)https?"))) {
            throw settings.wrong("read_url", "must start with http:// or https://, and differ from url");
        }
        devices = Arrays.stream(settings.text("devices").orElse("").split(","))
                .map(String::strip)
                .filter(device -> !device.isEmpty())
                .collect(Collectors.toUnmodifiableSet());
        storesIds = settings.flag("stores_ids");
        timeout = settings.timeout();
        tokenFile = settings.text("token_file").map(Path::of);
        tokenFile.ifPresent(file -> readToken(file, problem -> settings.wrong("token_file", problem)));
    }

    private static String readToken(Path file, Function<String, RuntimeException> wrong) {
        String token;
        try {
            token = Files.readString(file).replace("\uFEFF", "").strip();
        } catch (IOException e) {
            throw wrong.apply("cannot be read: " + e);
        }
        if (!token.matches("\\p{Graph}+")) {
            throw wrong.apply("must hold one line of ASCII without spaces");
        }
        return token;
    }

    @Override
    public boolean storesIds() {
        return storesIds;
    }

    @Override
    public Set<String> devices() {
        return devices;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        // A kept connection may have been closed by the other end. That costs an endpoint that stores ids one retry,
        // but could cost any other command an unknown outcome, so those get a new connection each time.
        boolean kept = storesIds && command.deadline() == null;
        try {
            WebhookAnswer answer = WebhookAnswer.toCommand();
            return post(url, command, json(command, "command"), kept, answer)
                    .thenApply(response -> answer.judge(response, storesIds));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(
                    new Result(false, "not sent: the command is not JSON: " + e.getMessage()));
        }
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        if (readUrl.isEmpty()) {
            return CompletableFuture.completedFuture(Value.refused("not sent: the connector has no read_url"));
        }
        try {
            WebhookAnswer answer = WebhookAnswer.toRead();
            return post(readUrl.get(), query, json(query, "query"), true, answer)
                    .thenApply(answer::value);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(
                    Value.refused("not sent: the query is not JSON: " + e.getMessage()));
        }
    }

    private CompletableFuture<HttpResponse<Void>> post(
            URI to, Command command, byte[] json, boolean kept, WebhookAnswer answer) {
        SingleUseBody body = new SingleUseBody(json, () -> command.lateAt(Instant.now()));
        // Asynchronous, since it reads the token.
        return CompletableFuture.supplyAsync(() -> request(to, command, body), Thread::startVirtualThread)
                .thenCompose(request -> send(request, kept, answer))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explain(failure, to, command, body)));
    }

    private CompletableFuture<HttpResponse<Void>> send(HttpRequest request, boolean kept, WebhookAnswer answer) {
        HttpClient client = kept ? pooled() : newClient();
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(request, answer.reader());
        return exchange.copy()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> {
                    exchange.cancel(true);
                    if (!kept) {
                        client.shutdownNow();
                    }
                });
    }

    private Throwable explain(Throwable failure, URI to, Command command, SingleUseBody body) {
        if ((couldNotConnect(failure) || command.lateAt(Instant.now())) && body.withhold()) {
            return AttemptException.notSent("not sent: cannot connect to " + to.getAuthority() + ": "
                    + Objects.requireNonNullElse(failure.getCause(), failure));
        }
        return failure.getCause() instanceof TimeoutException
                ? AttemptException.uncertain(
                        "no answer from " + to.getAuthority() + " within " + timeout.toMillis() + " ms")
                : failure;
    }

    private static boolean couldNotConnect(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause instanceof ConnectException
                || cause instanceof HttpConnectTimeoutException
                || cause instanceof SSLHandshakeException;
    }

    private HttpRequest request(URI to, Command command, SingleUseBody body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(to)
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", '"' + headerText(command.id()) + '"')
                .header("Hopmail-Agent", headerText(command.agent()))
                .header("Hopmail-Incarnation", Long.toString(command.incarnation()))
                .header("Hopmail-Host", headerText(command.host()));
        if (command.deadline() != null) {
            request.header("Hopmail-Deadline", command.deadline().toString());
        }
        if (command.traceparent() != null) {
            request.header("traceparent", headerText(command.traceparent()));
        }
        // Read for each attempt, so that a rotated token needs no restart.
        tokenFile
                .map(file -> readToken(file, problem -> AttemptException.notSent("not sent: token_file " + problem)))
                .ifPresent(token -> request.header("Authorization", "Bearer " + token));
        return request.POST(body).build();
    }

    private static String headerText(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    // The incarnation is not in the body: endpoints compare the bodies sent under one key, and it changes with a hop.
    private static byte[] json(Command command, String field) {
        JsonMapper mapper = JsonMapper.shared();
        ObjectNode body = mapper.createObjectNode()
                .put("id", command.id())
                .put("agent", command.agent())
                .put("device", command.device())
                .put("kind", command.payload().kind());
        if (command.payload().is(byte[].class)) {
            body.put(field, command.payload().bytes());
        } else {
            // As it was written: a tree would change its numbers.
            body.putRawValue(field, new RawValue(JsonText.of(command.payload().bytes())));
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
