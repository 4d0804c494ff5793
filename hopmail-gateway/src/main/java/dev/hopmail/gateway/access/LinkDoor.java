package dev.hopmail.gateway.access;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.Context;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Admits browsers on loopback as one operator. Other users of the machine can reach the port too, so a browser needs a
 * token. It gets one for a code that works once, which makes a link left in a terminal or a history worthless.
 */
public final class LinkDoor implements Door {
    public static final Duration CODE_LIFE = Duration.ofMinutes(5);
    private static final Pattern LOOPBACK = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Identity operator;
    private final ClientNode client;
    private final InstantSource clock;
    private final String token = secret();
    private String code = "";
    private Instant codeExpiry = Instant.MIN;
    private volatile Policy policy = Policy.NONE;

    public LinkDoor(Identity operator, ClientNode client, InstantSource clock) {
        this.operator = operator;
        this.client = client;
        this.clock = clock;
    }

    /** Replaces the last code. */
    public synchronized String newCode() {
        code = secret();
        codeExpiry = clock.instant().plus(CODE_LIFE);
        return code;
    }

    /** Trades the code for the token. */
    public synchronized String redeem(String offered) {
        if (!matches(code, offered) || clock.instant().isAfter(codeExpiry)) {
            throw signedOut("This link has been used or has expired.");
        }
        codeExpiry = Instant.MIN;
        return token;
    }

    /** A site that points its own name at 127.0.0.1 would otherwise count as the same origin. */
    public static void checkHost(Context context) {
        if (!LOOPBACK.matcher(String.valueOf(context.header("Host"))).matches()) {
            throw HttpProblem.of(Problem.DENIED, "this console answers only to 127.0.0.1 and localhost");
        }
    }

    @Override
    public Identity identify(Context context) {
        if (!matches("Bearer " + token, context.header("Authorization"))) {
            context.header("WWW-Authenticate", "Bearer");
            throw signedOut("You are not signed in.");
        }
        return operator;
    }

    @Override
    public ClientNode clientFor(Identity caller) {
        return client;
    }

    @Override
    public Policy policy() {
        if (!operator.may(Identity.Role.ADMIN)) {
            // A page must load while the cluster is out of reach. The cluster decides each request anyway.
            policy = client.topology()
                    .thenApply(topology -> topology.map().rules())
                    .exceptionally(thrown ->
                            thrown.getCause() instanceof HopmailException refusal && refusal.problem() == Problem.DENIED
                                    ? Policy.NONE
                                    : policy)
                    .completeOnTimeout(policy, ClientNode.STATUS_QUIET.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        return policy;
    }

    private static HttpProblem signedOut(String cause) {
        return new HttpProblem(
                401, "unauthenticated", cause + " Press Enter where 'hopmail console' runs, and open the new link.");
    }

    private static boolean matches(String secret, @Nullable String offered) {
        return offered != null
                && MessageDigest.isEqual(
                        secret.getBytes(StandardCharsets.UTF_8), offered.getBytes(StandardCharsets.UTF_8));
    }

    private static String secret() {
        byte[] bytes = new byte[16];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
