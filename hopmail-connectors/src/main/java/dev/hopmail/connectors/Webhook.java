package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.Connector;
import dev.hopmail.api.json.JsonText;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Posts each command to one URL, as JSON, with its id as the idempotency key. Reads go to another, so that an
 * endpoint that knows nothing of them can never take one for a command.
 */
final class Webhook implements Connector {
    private final Endpoint url;
    private final Optional<Endpoint> readUrl;
    private final Set<String> devices;
    private final boolean storesIds;
    private final Duration timeout;
    private final Optional<Path> tokenFile;
    private final KeptConnections kept;

    Webhook(Endpoint url, Settings settings) {
        this.url = url;
        readUrl = settings.url("read_url");
        if (readUrl.isPresent() && (readUrl.get().equals(url) || !readUrl.get().isHttp())) {
            throw settings.wrong("read_url", "must start with http:// or https://, and differ from url");
        }
        devices = Arrays.stream(settings.text("devices").orElse("").split(","))
                .map(String::strip)
                .filter(device -> !device.isEmpty())
                .collect(Collectors.toUnmodifiableSet());
        storesIds = settings.flag("stores_ids");
        timeout = settings.timeout();
        kept = new KeptConnections(Duration.ofMillis(settings.number("keep_alive_ms", 0, 60_000, 0)));
        tokenFile = settings.text("token_file").map(Path::of);
        boolean exposed =
                url.exposesText() || readUrl.filter(Endpoint::exposesText).isPresent();
        if (!settings.flag("allow_cleartext") && tokenFile.isPresent() && exposed) {
            throw settings.wrong(
                    "token_file",
                    "would be sent over http:// to another machine, where anyone on the way can read it."
                            + " Use https://, or set allow_cleartext = true");
        }
        tokenFile.ifPresent(file -> readToken(file, problem -> settings.wrong("token_file", problem)));
        FirstUse.ofHttp();
        if (url.secure() || readUrl.filter(Endpoint::secure).isPresent()) {
            FirstUse.ofTls();
        }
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
        try {
            return post(url, command, json(command, "command"), WebhookAnswer.toCommand())
                    .thenApply(answer -> answer.judge(storesIds));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(
                    new Result(false, "not sent: the command is not JSON: " + e.getMessage()));
        }
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        return read(query, _ -> CompletableFuture.allOf());
    }

    @Override
    public CompletableFuture<Value> read(Command query, Room room) {
        if (readUrl.isEmpty()) {
            return CompletableFuture.completedFuture(Value.refused("not sent: the connector has no read_url"));
        }
        try {
            WebhookAnswer answer = WebhookAnswer.toRead();
            return post(readUrl.get(), query, json(query, "query"), answer)
                    .thenCompose(_ -> answer.valueBytes() <= Spool.SMALL_BYTES
                            ? CompletableFuture.completedFuture(answer.value())
                            : room.reserve(answer.valueBytes()).handleAsync((_, _) -> answer.value(), HttpPost.LOOP));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(
                    Value.refused("not sent: the query is not JSON: " + e.getMessage()));
        }
    }

    private CompletableFuture<WebhookAnswer> post(Endpoint to, Command command, byte[] json, WebhookAnswer answer) {
        return new HttpCall(to, timeout, () -> command.late(), answer, kept).send(() -> headers(command), json);
    }

    private HttpHeaders headers(Command command) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .set("Content-Type", "application/json")
                .set("Idempotency-Key", '"' + headerText(command.id()) + '"')
                .set("Hopmail-Agent", headerText(command.agent()))
                .set("Hopmail-Era", Long.toString(command.era()))
                .set("Hopmail-Incarnation", Long.toString(command.incarnation()))
                .set("Hopmail-Host", headerText(command.host()));
        if (command.deadline() != null) {
            headers.set("Hopmail-Deadline", command.deadline().toString());
        }
        if (command.traceparent() != null) {
            headers.set("traceparent", headerText(command.traceparent()));
        }
        // Read for each attempt, so that a rotated token needs no restart.
        tokenFile
                .map(file -> readToken(file, problem -> new IllegalStateException("token_file " + problem)))
                .ifPresent(token -> headers.set("Authorization", "Bearer " + token));
        return headers;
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
            body.putPOJO(field, JsonText.of(command.payload().bytes()));
        }
        return mapper.writeValueAsBytes(body);
    }
}
