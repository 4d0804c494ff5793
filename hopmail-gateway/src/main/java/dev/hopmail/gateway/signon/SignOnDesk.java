package dev.hopmail.gateway.signon;

import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.access.SignOnCheck;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.Handlers;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.Delegation;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's part in signing people on: it checks their tokens, and trades a browser's code or a token for what each needs. */
public final class SignOnDesk {
    private static final String BEARER = "Bearer ";
    private static final int BODY_BYTES = 16 << 10;
    private static final Duration RETRY = Duration.ofSeconds(2);

    /** What the console and the command line need to sign on. None of it is secret. */
    public record Offer(SignOn settings, String loginPage) {}

    private record Contact(SignOn settings, KnownProvider known, TokenReader tokens) {}

    private record Failure(SignOn settings, String why, long nanos) {}

    private final Supplier<Policy> policy;
    private final Supplier<Optional<Policy>> confirmed;
    private final Credentials credentials;
    /** Anyone may bring a code, and each costs a call to the provider. */
    private final Semaphore exchanges = new Semaphore(16);

    private @Nullable Contact contact;
    private @Nullable Failure failure;

    /** {@code confirmed} asks the roster for the policy. */
    public SignOnDesk(Supplier<Policy> policy, Supplier<Optional<Policy>> confirmed, Credentials credentials) {
        this.confirmed = confirmed;
        this.policy = policy;
        this.credentials = credentials;
    }

    public void mount(RoutesConfig routes) {
        Handlers.get(routes, "/v1/sign-on", this::offer);
        routes.post("/v1/sign-on/token", this::redeem);
        routes.post("/v1/sign-on/certificate", this::certify);
    }

    /** The person whose token a request bears, or null if it bears none. Throws an {@link HttpProblem} for a bad one. */
    public @Nullable Identity bearerOf(Context context) {
        String token = tokenOf(context);
        return token == null ? null : read(context, contactFor(token), token).person();
    }

    private static @Nullable String tokenOf(Context context) {
        String header = context.header(Header.AUTHORIZATION);
        return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : null;
    }

    private TokenReader.Bearer read(Context context, Contact reached, String token) {
        try {
            return reached.tokens().read(token, policy.get());
        } catch (IOException e) {
            throw unreachable(String.valueOf(e.getMessage()));
        } catch (IllegalArgumentException e) {
            context.header(Header.WWW_AUTHENTICATE, "Bearer error=\"invalid_token\"");
            throw refusal("Your token is refused: " + e.getMessage() + ".", token, reached.settings());
        }
    }

    private HttpProblem refusal(String why, @Nullable String token, @Nullable SignOn used) {
        HttpProblem refusal = new HttpProblem(401, "unauthenticated", why);
        return token != null && TokenReader.isBadAnywhere(token)
                ? refusal
                : SignOnCheck.confirm(refusal, used, confirmed.get());
    }

    private Contact contactFor(@Nullable String token) {
        SignOn settings = policy.get().signOn();
        if (settings == null) {
            throw refusal(
                    "This cluster has no sign-on, so use a client certificate. An admin can add it with: hopmail auth oidc",
                    token,
                    null);
        }
        return contact(settings);
    }

    /** Only callers with no certificate come here, so a silent provider holds up no other. */
    private synchronized Contact contact(SignOn settings) {
        if (contact != null && contact.settings().equals(settings)) {
            return contact;
        } else if (failure != null
                && failure.settings().equals(settings)
                && System.nanoTime() - failure.nanos() < RETRY.toNanos()) {
            throw unreachable(failure.why());
        }
        try {
            KnownProvider known = new KnownProvider(settings);
            contact = new Contact(settings, known, new TokenReader(settings, known));
            return contact;
        } catch (IOException | IllegalArgumentException e) {
            failure = new Failure(settings, String.valueOf(e.getMessage()), System.nanoTime());
            throw unreachable(failure.why());
        }
    }

    private static HttpProblem unreachable(String why) {
        return new HttpProblem(503, "provider-unreachable", why + ". Certificates still work");
    }

    private void offer(Context context) {
        Contact reached = contactFor(null);
        Json.respond(
                context,
                200,
                new Offer(
                        reached.settings(),
                        reached.known().provider().loginPage().toString()));
    }

    private static Fields body(Context context, String... known) throws IOException {
        return Fields.parse(context.bodyInputStream().readNBytes(BODY_BYTES), List.of(known));
    }

    private void redeem(Context context) throws IOException {
        Fields body = body(context, "code", "verifier", "nonce");
        Contact reached = contactFor(null);
        URI page = URI.create("https://" + context.header(Header.HOST) + "/");
        if (!exchanges.tryAcquire()) {
            throw HttpProblem.of(Problem.OVERLOADED, "many people are signing on just now; try again");
        }
        String token;
        try {
            token = reached.known().provider().redeem(body.text("code"), page, body.text("verifier"));
        } catch (IOException e) {
            throw unreachable(String.valueOf(e.getMessage()));
        } finally {
            exchanges.release();
        }
        if (!body.text("nonce").equals(read(context, reached, token).nonce())) {
            throw HttpProblem.invalid("that code is from another attempt to sign on");
        }
        Json.respond(context, 200, Map.of("token", token));
    }

    /** It takes no certificate in place of the token, or one could renew itself for ever. */
    private void certify(Context context) throws IOException {
        String token = tokenOf(context);
        if (token == null) {
            throw new HttpProblem(401, "unauthenticated", "This needs the header: Authorization: Bearer TOKEN");
        }
        Contact reached = contactFor(token);
        TokenReader.Bearer bearer = read(context, reached, token);
        PublicKey key = publicKey(body(context, "publicKey").text("publicKey"));
        List<String> chain = Delegation.issue(credentials, bearer.person(), reached.settings(), key, bearer.until());
        Json.respond(context, 200, Map.of("chain", chain));
    }

    private static PublicKey publicKey(String text) {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePublic(new X509EncodedKeySpec(Base64.getDecoder().decode(text)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw HttpProblem.invalid("publicKey must be an EC key, as DER in Base64");
        }
    }
}
