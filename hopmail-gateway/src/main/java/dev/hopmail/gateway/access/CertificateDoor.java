package dev.hopmail.gateway.access;

import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.Delegation;
import io.javalin.http.Context;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits the holders of the cluster's client certificates, whose signers TLS has checked, and people who bear a token. */
public final class CertificateDoor implements Door, AutoCloseable {
    /** Each caller's client has a thread and links of its own. */
    private static final int MOST_CALLERS = 256;
    /** Longer than any request lasts, so that no client is closed under one. */
    private static final long IDLE_NANOS = Duration.ofMinutes(10).toNanos();

    private record Used(ClientNode client, long nanos) {}

    private final Predicate<Identity> revoked;
    private final Predicate<List<X509Certificate>> disowned;
    private final Function<Context, @Nullable Identity> bearers;
    private final Supplier<Policy> policy;
    private final Supplier<Optional<Policy>> confirmed;
    private final Function<Identity, ClientNode> connect;
    /** Least recently used first. */
    private final LinkedHashMap<Identity, Used> clients = new LinkedHashMap<>();

    /**
     * @param disowned judges a chain of certificates
     * @param bearers gives the person whose token a request has, or null
     * @param confirmed asks the roster for the policy
     */
    public CertificateDoor(
            Predicate<Identity> revoked,
            Predicate<List<X509Certificate>> disowned,
            Function<Context, @Nullable Identity> bearers,
            Supplier<Policy> policy,
            Supplier<Optional<Policy>> confirmed,
            Function<Identity, ClientNode> connect) {
        this.disowned = disowned;
        this.bearers = bearers;
        this.policy = policy;
        this.confirmed = confirmed;
        this.revoked = revoked;
        this.connect = connect;
    }

    @Override
    public Identity identify(Context context) {
        if (!(context.req().getAttribute("jakarta.servlet.request.X509Certificate")
                instanceof X509Certificate[] chain)) {
            return identifyBearer(context);
        } else if (disowned.test(List.of(chain))) {
            SignOn settings = policy().signOn();
            throw Delegation.restsOn(chain[0], settings)
                    ? unauthenticated(Delegation.ENDED)
                    : SignOnCheck.confirm(unauthenticated(Delegation.ENDED), settings, confirmed.get());
        }
        Identity caller = Credentials.identityOf(chain[0]);
        // Checked on each request, because a connection or a resumed session outlives its handshake.
        if (revoked.test(caller) || Credentials.hasExpired(chain[0])) {
            throw unauthenticated("The certificate of " + caller.name()
                    + " has been revoked or has expired, or since a restore it waits for: hopmail credentials admit");
        }
        if (!caller.isClient()) {
            throw HttpProblem.of(Problem.DENIED, caller.name() + " is a server or a host; use a client's certificate");
        }
        return caller;
    }

    private Identity identifyBearer(Context context) {
        Identity person = bearers.apply(context);
        if (person == null) {
            throw unauthenticated(
                    policy().signOn() == null
                            ? "This needs a client certificate of the cluster. Give curl --cert and --key, "
                                    + "or run 'hopmail console' for a link that a browser can open."
                            : "Sign on, or show a client certificate of the cluster.");
        } else if (revoked.test(person)) {
            throw unauthenticated(
                    person.name() + " has been revoked, or since a restore waits for: hopmail credentials admit");
        }
        return person;
    }

    @Override
    public Policy policy() {
        return policy.get();
    }

    /** This server's map may lack a new grant, so only the roster's can deny. */
    @Override
    public @Nullable HttpProblem denial(Identity caller, Right right) {
        HttpProblem denial = Door.denial(caller, right, policy());
        if (denial == null || !right.grantable()) {
            return denial;
        }
        Optional<Policy> newest = confirmed.get();
        return newest.isPresent()
                ? Door.denial(caller, right, newest.get())
                : new HttpProblem(
                        503,
                        "rights-unknown",
                        "This server cannot ask the roster for newer grants, so try another. By those that it has, "
                                + denial.getMessage());
    }

    /** Whether the caller may see the cluster's status. */
    public boolean admits(Context context) {
        try {
            return Door.denial(identify(context), Right.STATUS, policy()) == null;
        } catch (HttpProblem refused) {
            return false;
        }
    }

    private static HttpProblem unauthenticated(String detail) {
        return new HttpProblem(401, "unauthenticated", detail);
    }

    @Override
    public synchronized ClientNode clientFor(Identity caller) {
        long now = System.nanoTime();
        Used known = clients.remove(caller);
        while (!clients.isEmpty() && now - clients.firstEntry().getValue().nanos() > IDLE_NANOS) {
            clients.pollFirstEntry().getValue().client().close();
        }
        // People are counted apart, so that no number of them keeps a certificate out.
        if (known == null
                && clients.keySet().stream()
                                .filter(other -> other.isPerson() == caller.isPerson())
                                .count()
                        >= MOST_CALLERS) {
            throw HttpProblem.of(
                    Problem.OVERLOADED, "this gateway already acts for " + MOST_CALLERS + " identities; use another");
        }
        ClientNode client = known == null ? connect.apply(caller) : known.client();
        clients.put(caller, new Used(client, now));
        return client;
    }

    @Override
    public synchronized void close() {
        clients.values().forEach(used -> used.client().close());
        clients.clear();
    }
}
