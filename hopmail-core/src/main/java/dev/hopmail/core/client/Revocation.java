package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.RosterRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Revokes an identity. A group that is cut off from the roster would go on obeying it, so each must confirm. */
public final class Revocation {
    private final ClientNode client;
    private final Identity identity;

    public Revocation(ClientNode client, Identity identity) {
        this.client = client;
        this.identity = identity;
    }

    /** Fails with {@link Problem#TIMEOUT} while it is pending. A repeat asks every group again. */
    public CompletableFuture<Void> order() {
        return client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(ClusterMap.revocationOf(identity)))
                .thenCompose(_ -> client.call(ClusterMap.ROSTER, new RosterRequest.ReadUpgrade()))
                .thenCompose(upgrade -> ((RosterAnswer.Upgrade) upgrade).level() < EntryHeader.REVOCATIONS_LEVEL
                        ? CompletableFuture.completedFuture(null)
                        : client.call(ClusterMap.ROSTER, new RosterRequest.ReadMap())
                                .thenCompose(current -> confirm(((ServerAnswer.CurrentMap) current).map())));
    }

    private CompletableFuture<Void> confirm(ClusterMap map) {
        ServerRequest request =
                new ServerRequest.CommitRevocations(map.revoked().size());
        Map<ClusterMap.Group, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
        map.groups().forEach(group -> answers.put(group, client.call(group.id(), request)));
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> {
                    List<String> silent = map.groups().stream()
                            .filter(group ->
                                    Objects.requireNonNull(answers.get(group)).isCompletedExceptionally())
                            .map(ClusterMap.Group::label)
                            .toList();
                    throw new HopmailException(
                            Problem.TIMEOUT,
                            "the revocation of " + identity.name() + " is recorded but pending, since "
                                    + Names.summary(silent)
                                    + " did not confirm it and may still obey that identity. Look at hopmail status, and revoke it again");
                });
    }
}
