package dev.hopmail.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.core.client.Precondition;
import dev.hopmail.gateway.http.HttpProblem;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The entity tags that tie an order to what its caller last saw. A tag holds a count of orders, and a digest of whose
 * count it is and of the cluster's era. A tag of another agent, or from before a restore, could otherwise match by chance,
 * now or later.
 */
record EntityTags(long era) {
    /** What an order is given to, and where its tag is read. */
    record Subject(String name, String source) {
        static final Subject CLUSTER = new Subject("cluster", "/v1/status");

        static Subject agent(String agent) {
            return new Subject("agent " + agent, "/v1/agents/{agent}");
        }

        /** Its count is its boot. */
        static Subject server(String server) {
            return new Subject("server " + server, "/v1/servers/{server}");
        }
    }

    /** A proxy that compresses answers makes their tags weak, and a shell takes their quotes off. */
    private static final Pattern ONE_TAG = Pattern.compile("(?:W/)?\"?([\\w.-]+)\"?");

    private static final Pattern COUNT = Pattern.compile("([0-9]{1,18})-[0-9a-f]{16}");

    String of(Subject subject, long count) {
        return quoted(count + "-" + HexFormat.of().toHexDigits(digest(era + " " + subject.name())));
    }

    static String quoted(String opaque) {
        return '"' + opaque + '"';
    }

    /** The tag without its quotes, or null if the header names no particular one. */
    static @Nullable String opaque(@Nullable String header) {
        if (header == null || header.isBlank() || header.strip().equals("*")) {
            return null;
        }
        Matcher tag = ONE_TAG.matcher(header.strip());
        if (!tag.matches()) {
            throw HttpProblem.invalid("If-Match must be one entity tag, just as an ETag header gave it");
        }
        return tag.group(1);
    }

    static HttpProblem missing() {
        return HttpProblem.tagRequired("so that it cannot act late, an order needs an If-Match header with an ETag:"
                + " that of GET /v1/agents/{agent} for an agent, of GET /v1/servers/{server} for trust-disk,"
                + " and otherwise that of GET /v1/status");
    }

    /** The count in a caller's tag for that subject. */
    long count(Subject subject, @Nullable String header) {
        String opaque = opaque(header);
        if (opaque == null) {
            throw missing();
        }
        Matcher count = COUNT.matcher(opaque);
        if (!count.matches() || !of(subject, Long.parseLong(count.group(1))).equals(quoted(opaque))) {
            throw HttpProblem.staleTag(
                            "this is not an ETag of GET " + subject.source()
                                    + ", or the cluster has been restored since it was read. If so, an earlier copy of this order may have acted")
                    .with("outcome", "unknown");
        }
        return Long.parseLong(count.group(1));
    }

    /** {@code request} is who gives the order and all that it says, so that only a copy of it has the same token. */
    Precondition precondition(Subject subject, @Nullable String header, String request) {
        long count = count(subject, header);
        return new Precondition(era, count, digest(of(subject, count) + request));
    }

    static long digest(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
