package dev.hopmail.core.client;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The audit trail's entry for an order that may itself be what lets the roster serve. Servers keep it meanwhile, so it outlasts the command. */
public final class EarlyAudit {
    private final ClientNode client;
    private final SupervisorRequest.Audit entry;
    private volatile boolean lodged;

    /** {@code order} sets it apart from any other with the same words. */
    public EarlyAudit(ClientNode client, String action, String subject, String detail, long order) {
        this.client = client;
        entry = new SupervisorRequest.Audit(
                action, subject, detail + " (order " + HexFormat.of().toHexDigits(order, 8) + ")");
    }

    /** Before the order. It ends once one of those has the entry, or none will take it, as below level 9. */
    public CompletableFuture<Void> lodge(List<ClusterMap.Server> servers) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        CompletableFuture<?>[] calls = servers.stream()
                .map(server -> client.callServer(server, Link.SUPERVISOR, entry).thenRun(() -> {
                    lodged = true;
                    ended.complete(null);
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> ended.complete(null));
        return ended;
    }

    /** Whether the roster will get it even if {@link #write} fails. */
    public boolean isLodged() {
        return lodged;
    }

    /** After the order. It ends once the trail has the entry. */
    public CompletableFuture<?> write() {
        return client.call(
                ClusterMap.ROSTER,
                lodged ? entry : new RosterRequest.Note(entry.action(), entry.subject(), entry.detail()));
    }
}
