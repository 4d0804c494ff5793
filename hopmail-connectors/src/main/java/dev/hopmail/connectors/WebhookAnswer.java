package dev.hopmail.connectors;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.json.JsonText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers one HTTP answer, and says what it means for a command or a read. */
final class WebhookAnswer {

    // Not 202, which says only that the work is queued, nor 206 or 207, which say that part of it may be done.
    private static final Set<Integer> DONE = Set.of(200, 201, 203, 204, 205);
    // Each says what was wrong with the request or its target, which is known before any work begins. Not 408 or 499,
    // which frameworks send while their handler runs on, nor 406, 416 or 424, which may come after it has run, nor any
    // status whose meaning is unknown.
    private static final Set<Integer> NOT_BEGUN = Set.of(
            400, 401, 402, 403, 404, 405, 407, 409, 410, 411, 412, 413, 414, 415, 417, 421, 422, 423, 425, 426, 428,
            429, 431, 451);
    // An earlier attempt may have acted, so only the endpoint's own verdicts end the retries. A 401 or a 404 may come
    // from a proxy in front of it.
    private static final Set<Integer> VERDICTS = Set.of(400, 412, 422);
    private static final Set<Integer> NO_SUCH_VALUE = Set.of(400, 404, 405, 410, 422);
    private static final int STILL_RUNNING = 409;
    private static final String JSON = "Json";
    private static final String UNREADABLE = "the answer's body cannot be read: ";

    private final Spool.Body body = Spool.SHARED.new Body();
    private final int keptBytes;
    private boolean cut;
    private boolean endUnproved;
    private int status;
    private HttpHeaders headers = EmptyHttpHeaders.INSTANCE;

    private WebhookAnswer(int keptBytes) {
        this.keptBytes = keptBytes;
    }

    static WebhookAnswer toCommand() {
        return new WebhookAnswer(4 * Limits.DETAIL_CHARS);
    }

    static WebhookAnswer toRead() {
        return new WebhookAnswer(Limits.MESSAGE_BYTES);
    }

    void begin(HttpResponse response) {
        status = response.status().code();
        headers = response.headers();
        body.clear();
        cut = false;
    }

    /** As {@link Spool.Body#add}. */
    void add(ByteBuf content, Consumer<String> onLoss) {
        int taken = Math.min(content.readableBytes(), keptBytes - body.size());
        cut |= taken < content.readableBytes();
        body.add(ByteBufUtil.getBytes(content, content.readerIndex(), taken), onLoss);
    }

    /** Only that shows that a body without a length is whole (RFC 9112, 9.8). Without TLS, a death looks like any close. */
    void lacksCloseNotify() {
        endUnproved =
                !headers.contains("Content-Length") && !headers.containsValue("Transfer-Encoding", "chunked", true);
    }

    /** Nothing more comes. A whole answer keeps its room until it has been judged or has given its value. */
    void end(boolean whole) {
        if (whole) {
            body.end();
        } else {
            body.clear();
        }
    }

    /** About the most that its value can take. */
    int valueBytes() {
        return new AnswerBody(headers, new byte[0], cut).codings().isEmpty() ? body.size() : keptBytes;
    }

    /** Whether another answer follows, as after 100 Continue. */
    boolean interim() {
        return status / 100 == 1;
    }

    boolean begun() {
        return status != 0;
    }

    boolean done() {
        return DONE.contains(status);
    }

    /** Throws {@link AttemptException} unless the answer is a verdict. */
    Connector.Result judge(boolean storesIds) {
        if (done()) {
            return new Connector.Result(true, Limits.shortenDetail(text()));
        }
        String answer = describe();
        boolean rejected = NOT_BEGUN.contains(status);
        if (storesIds ? VERDICTS.contains(status) : rejected) {
            return new Connector.Result(false, answer);
        }
        AttemptException failure = rejected && status != STILL_RUNNING
                ? AttemptException.turnedAway(answer)
                : AttemptException.uncertain(answer);
        throw failure.retryAfter(retryAfter());
    }

    /** Throws {@link AttemptException} if another attempt may do better. */
    Connector.Value value() {
        if (NO_SUCH_VALUE.contains(status)) {
            return Connector.Value.refused(describe());
        } else if (status != 200) {
            throw AttemptException.turnedAway(describe()).retryAfter(retryAfter());
        }
        Connector.Value value = parsed();
        if (endUnproved && !cut && !showsItsOwnEnd(value.payload())) {
            throw AttemptException.uncertain(
                    "the answer may be cut short: it has no Content-Length, and no TLS close_notify followed it");
        }
        return value;
    }

    /** Many small servers never send close_notify. Of JSON values, only a number is still valid when it is cut. */
    private static boolean showsItsOwnEnd(@Nullable Payload value) {
        return value != null
                && value.kind().equals(JSON)
                && !Character.isDigit(value.bytes()[value.bytes().length - 1]);
    }

    private Connector.Value parsed() {
        try {
            AnswerBody plain = unpacked();
            if (plain.cut()) {
                return Connector.Value.refused("the answer is over the limit of " + Limits.MESSAGE_BYTES + " bytes");
            }
            return Connector.Value.of(
                    plain.isJson()
                            ? new Payload(JSON, JsonText.of(plain.value()).bytes())
                            : plain.value());
        } catch (IOException e) {
            return Connector.Value.refused(UNREADABLE + e.getMessage());
        } catch (IllegalArgumentException e) {
            return Connector.Value.refused("the answer is not JSON: " + e.getMessage());
        }
    }

    /** Only once. */
    private AnswerBody unpacked() throws IOException {
        try {
            return new AnswerBody(headers, body.bytes(), cut).unpacked(keptBytes);
        } finally {
            body.clear();
        }
    }

    /** The status stands whatever the body is. */
    private String text() {
        try {
            return unpacked().text();
        } catch (IOException e) {
            return "[" + UNREADABLE + e.getMessage() + "]";
        }
    }

    private String describe() {
        return Limits.shortenDetail(("HTTP " + status + " " + text()).strip());
    }

    private Duration retryAfter() {
        String value = headers.get("Retry-After", "").strip();
        if (value.matches("[0-9]{1,18}")) {
            return Duration.ofSeconds(Long.parseLong(value));
        }
        // By the endpoint's own clock, if it gives it.
        Instant now = date(headers.get("Date", "")).orElseGet(Instant::now);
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
