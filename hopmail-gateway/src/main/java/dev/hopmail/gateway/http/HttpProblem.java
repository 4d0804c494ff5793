package dev.hopmail.gateway.http;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.Precondition;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failed request, answered as RFC 9457 describes. */
public final class HttpProblem extends RuntimeException {
    public static final String CONTENT_TYPE = "application/problem+json";
    private static final long serialVersionUID = 1;
    private static final Logger LOG = LoggerFactory.getLogger(HttpProblem.class);

    private final int status;
    private final String code;
    private final transient Map<String, Object> extensions = new LinkedHashMap<>();

    public HttpProblem(int status, String code, String detail) {
        super(ServerAnswer.Refused.bounded(detail), null, false, false);
        this.status = status;
        this.code = code;
    }

    public static HttpProblem invalid(String detail) {
        return of(Problem.INVALID, detail);
    }

    public static HttpProblem of(Problem problem, String detail) {
        int status = switch (problem) {
            case INVALID -> 400;
            case DENIED -> 403;
            case UNKNOWN_AGENT -> 404;
            case NAME_TAKEN, FENCED, OUT_OF_ORDER, CONFLICT, WENT_BACK -> 409;
            case REJECTED -> 422;
            case RETIRED, TOO_OLD, SKIPPED, GAP -> 410;
            case UNKNOWN_TYPE, UNKNOWN_HOST, NUMBER_REUSED -> 422;
            case OVERLOADED -> 429;
            case HALTED -> 503;
            case TIMEOUT -> 504;
        };
        return new HttpProblem(status, Json.word(problem), detail);
    }

    public static HttpProblem tagRequired(String detail) {
        return new HttpProblem(428, "tag-required", detail);
    }

    public static HttpProblem staleTag(String detail) {
        return new HttpProblem(412, "stale-tag", detail);
    }

    /** A refusal by the HTTP server itself. */
    public static HttpProblem ofStatus(int status, String detail) {
        String code = switch (status) {
            case 404, 405 -> "no-such-route";
            case 408 -> "request-timeout";
            case 413, 414, 431 -> "too-large";
            default -> status < 500 ? "invalid" : "internal";
        };
        return new HttpProblem(status, code, detail);
    }

    public static HttpProblem from(Throwable failure) {
        return switch (failure) {
            case HttpProblem problem -> problem;
            case HopmailException refusal -> of(refusal.problem(), String.valueOf(refusal.getMessage()));
            case Precondition.Failed stale ->
                stale.mayHaveActed()
                        ? staleTag(String.valueOf(stale.getMessage())).with("outcome", "unknown")
                        : staleTag(stale.getMessage()
                                + "; look again, and give it with the new ETag if it is still wanted");
            case IllegalArgumentException limit -> invalid(String.valueOf(limit.getMessage()));
            case HttpResponseException http -> ofStatus(http.getStatus(), String.valueOf(http.getMessage()));
            case CompletionException wrapper when wrapper.getCause() != null -> from(wrapper.getCause());
            default -> {
                LOG.error("A request failed", failure);
                yield ofStatus(500, "the gateway failed; its log has the cause");
            }
        };
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    /** Whether the request may have taken effect all the same. */
    public boolean inDoubt() {
        return status >= 500;
    }

    /** Whether the same request may succeed later. */
    public boolean mayPass() {
        return inDoubt() || status == 408 || status == 429 || code.equals(Json.word(Problem.OUT_OF_ORDER));
    }

    /** Adds a member, unless it is set already. */
    public HttpProblem with(String name, Object value) {
        extensions.putIfAbsent(name, value);
        return this;
    }

    /** One that {@link #with} has added. */
    public @Nullable Object member(String name) {
        return extensions.get(name);
    }

    public byte[] body(@Nullable String path) {
        return Json.MAPPER.writeValueAsBytes(members(path));
    }

    public Map<String, Object> members(@Nullable String path) {
        Map<String, Object> body = new LinkedHashMap<>();
        body.put("type", "urn:hopmail:problem:" + code);
        body.put("title", HttpStatus.forStatus(status).getMessage());
        body.put("status", status);
        body.put("detail", String.valueOf(getMessage()));
        if (path != null) {
            body.put("instance", path);
        }
        body.put("code", code);
        body.putAll(extensions);
        return body;
    }

    public void respond(Context context) {
        if (status == 429) {
            context.header("Retry-After", "1");
        }
        context.status(status).contentType(CONTENT_TYPE);
        if (status == 413 || status == 429) {
            Uploads.refuse(context, body(context.path()));
        } else {
            context.result(body(context.path()));
        }
    }
}
