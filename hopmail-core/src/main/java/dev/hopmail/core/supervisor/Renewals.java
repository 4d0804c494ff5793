package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Has hosts' next certificates signed. The roster must first confirm this server's map, which could otherwise lack a revocation. */
public final class Renewals {
    // Signing takes a core for milliseconds, and one host must not keep it busy.
    private static final long LEAST_GAP_NANOS = 5_000_000_000L;

    /** Signs without blocking. The future fails with the reason if it cannot. */
    public interface Issuer {
        Issuer NONE = (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("it has no issuer"));

        CompletableFuture<byte[]> sign(Identity host, byte[] publicKey);
    }

    private final Env env;
    private final Relays relays;
    private final Supplier<Topology> topology;
    private final Map<String, Long> askedNanos = new HashMap<>();
    private Issuer issuer = Issuer.NONE;

    Renewals(Env env, Relays relays, Supplier<Topology> topology) {
        this.env = env;
        this.relays = relays;
        this.topology = topology;
    }

    void signWith(Issuer given) {
        issuer = given;
    }

    /** For a host that is in this server's map. */
    void ask(Identity host, SupervisorRequest.Renew request, Consumer<Answer> reply) {
        Long last = askedNanos.put(host.name(), env.nanos());
        if (last != null && env.nanos() - last < LEAST_GAP_NANOS) {
            reply.accept(new ServerAnswer.Refused(Problem.OVERLOADED, "it has only just asked"));
            return;
        }
        relays.pass(host, new SupervisorRequest.ReadVersion(), answer -> {
            Topology now = topology.get();
            if (!(answer instanceof RosterAnswer.Version(long version))
                    || now.map().version() < version) {
                reply.accept(
                        new ServerAnswer.Refused(Problem.OVERLOADED, "the roster has not confirmed the server's map"));
            } else if (now.bars(host) || now.host(host.name()) == null) {
                reply.accept(ServerAnswer.Refused.revoked(host));
            } else {
                sign(host, request, reply);
            }
        });
    }

    private void sign(Identity host, SupervisorRequest.Renew request, Consumer<Answer> reply) {
        var _ = issuer.sign(host, request.publicKey())
                .whenCompleteAsync(
                        (certificate, failure) -> reply.accept(
                                failure == null
                                        ? new RosterAnswer.Renewed(certificate)
                                        : new ServerAnswer.Refused(
                                                Problem.DENIED, "the server does not sign: " + failure.getMessage())),
                        env);
    }
}
