package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Takes a right away. A group that is cut off from the roster would go on granting it, so each must confirm. Until then the
 * future fails with {@link Problem#TIMEOUT}, and a repeat asks them all again.
 */
public final class Revocation {
    private final ClientNode client;
    private final String what;
    private final Predicate<ClusterMap.Group> concerned;

    private Revocation(ClientNode client, String what, Predicate<ClusterMap.Group> concerned) {
        this.client = client;
        this.what = what;
        this.concerned = concerned;
    }

    public static CompletableFuture<Void> of(ClientNode client, Identity identity) {
        Revocation revocation = new Revocation(client, "the revocation of " + identity.name(), _ -> true);
        return client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(ClusterMap.revocationOf(identity)))
                .thenCompose(_ -> revocation.confirm());
    }

    /** Follows the order that removes a grant. A repeat is told that there is no such grant, which must be as true. */
    public static CompletableFuture<Answer> ofGrant(ClientNode client, CompletableFuture<Answer> order) {
        return new Revocation(client, "the grant's removal", group -> group.kind() == ClusterMap.Kind.HOME)
                .follow(order);
    }

    /** The same for an order that changes the policy, which every group goes by. */
    public static CompletableFuture<Answer> ofPolicy(ClientNode client, CompletableFuture<Answer> order) {
        return new Revocation(client, "the change", _ -> true).follow(order);
    }

    private CompletableFuture<Answer> follow(CompletableFuture<Answer> order) {
        return order.handle((_, thrown) -> thrown == null || Calls.cause(thrown).problem() == Problem.CONFLICT)
                .thenCompose(gone -> gone ? confirm().thenCompose(_ -> order) : order);
    }

    /** The order has acted, so no failure from here on may pass for a refusal. */
    private CompletableFuture<Void> confirm() {
        return client.call(ClusterMap.ROSTER, new RosterRequest.ReadMap())
                .exceptionally(thrown -> {
                    throw pending(List.of(Calls.cause(thrown)), "the roster");
                })
                .thenCompose(current -> confirm(((ServerAnswer.CurrentMap) current).map()));
    }

    private HopmailException pending(List<HopmailException> failures, String silent) {
        return new HopmailException(
                Problem.TIMEOUT,
                failures.stream().anyMatch(failure -> failure.problem() == Problem.DENIED)
                        ? what + " is recorded, but you may no longer ask whether every group goes by it."
                                + " Another administrator can repeat it to find out"
                        : what + " is recorded but pending, since " + silent
                                + " did not confirm it and may not go by it yet. Look at hopmail status, and repeat it");
    }

    private CompletableFuture<Void> confirm(ClusterMap map) {
        ServerRequest request = new ServerRequest.CommitRevocations(PolicyRuns.count(map.revoked()));
        Map<ClusterMap.Group, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
        map.groups().stream().filter(concerned).forEach(group -> answers.put(group, client.call(group.id(), request)));
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> {
                    answers.values().removeIf(answer -> !answer.isCompletedExceptionally());
                    throw pending(
                            answers.values().stream()
                                    .map(answer -> Calls.cause(answer.exceptionNow()))
                                    .toList(),
                            Names.summary(answers.keySet().stream()
                                    .map(ClusterMap.Group::label)
                                    .toList()));
                });
    }
}
