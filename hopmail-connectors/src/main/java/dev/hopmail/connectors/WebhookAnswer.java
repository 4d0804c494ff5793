package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.Set;

/** Gathers one HTTP answer, and says what it means for a command or a read. */
final class WebhookAnswer {

    // Not 202, which says only that the work is queued, nor 206 or 207, which say that part of it may be done.
    private static final Set<Integer> DONE = Set.of(200, 201, 203, 204, 205);
    // An earlier attempt may have acted, so only the endpoint's own verdicts end the retries. A 401 or a 404 may come
    // from a proxy in front of it.
    private static final Set<Integer> VERDICTS = Set.of(400, 412, 422);
    private static final Set<Integer> NO_SUCH_VALUE = Set.of(400, 404, 405, 410, 422);
    private static final int STILL_RUNNING = 409;

    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final int keptBytes;
    private boolean cut;

    private WebhookAnswer(int keptBytes) {
        this.keptBytes = keptBytes;
    }

    static WebhookAnswer toCommand() {
        return new WebhookAnswer(4 * Limits.DETAIL_CHARS);
    }

    static WebhookAnswer toRead() {
        return new WebhookAnswer(Limits.MESSAGE_BYTES);
    }

    HttpResponse.BodyHandler<Void> reader() {
        return HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk -> chunk.ifPresent(bytes -> {
            int room = keptBytes - body.size();
            cut |= bytes.length > room;
            body.write(bytes, 0, Math.min(bytes.length, room));
        }));
    }

    /** Throws {@link AttemptException} unless the answer is a verdict. */
    Connector.Result judge(HttpResponse<Void> response, boolean storesIds) {
        int status = response.statusCode();

        if (DONE.contains(status)) {
            return new Connector.Result(true, Limits.shortenDetail(text()));
        }
        String answer = describe(status);
        boolean rejected = status / 100 == 4;
        if (storesIds ? VERDICTS.contains(status) : rejected) {
            return new Connector.Result(false, answer);
        }
        // A server error or a redirect does not say whether the device acted.
        AttemptException failure = rejected && status != STILL_RUNNING
                ? AttemptException.turnedAway(answer)
                : AttemptException.uncertain(answer);
        throw failure.retryAfter(retryAfter(response.headers()));
    }

    /** Throws {@link AttemptException} if another attempt may do better. */
    Connector.Value value(HttpResponse<Void> response) {
        int status = response.statusCode();
        if (NO_SUCH_VALUE.contains(status)) {
            return Connector.Value.refused(describe(status));
        } else if (status != 200) {
            throw AttemptException.turnedAway(describe(status)).retryAfter(retryAfter(response.headers()));
        } else if (cut) {
            return Connector.Value.refused("the answer is over the limit of " + Limits.MESSAGE_BYTES + " bytes");
        } else if (!response.headers().firstValue("Content-Type").orElse("").matches("(?i)[^;]*[/+]json\\s*(;.*)?")) {
            return Connector.Value.of(body.toByteArray());
        }
        try {
            return Connector.Value.of(
                    new Payload("Json", JsonText.of(body.toByteArray()).getBytes(UTF_8)));
        } catch (IllegalArgumentException e) {
            return Connector.Value.refused("the answer is not JSON: " + e.getMessage());
        }
    }

    private String text() {
        return body.toString(UTF_8).strip() + (cut ? Limits.CUT : "");
    }

    private String describe(int status) {
        return Limits.shortenDetail(("HTTP " + status + " " + text()).strip());
    }

    private static Duration retryAfter(HttpHeaders headers) {
        String value = headers.firstValue("Retry-After").orElse("").strip();
        if (value.matches("[0-9]{1,18}")) {
            return Duration.ofSeconds(Long.parseLong(value));
        }
        // By the endpoint's own clock, if it gives it.
        Instant now = headers.firstValue("Date").flatMap(WebhookAnswer::date).orElseGet(Instant::now);
        return date(value).map(until -> Duration.between(now, until)).orElse(Duration.ZERO);
    }

    private static Optional<Instant> date(String text) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from));
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }
}
