package dev.hopmail.core.client;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.cluster.Topology;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds out whether records are held up in their agents' outboxes, of which their homes know nothing. */
public final class LateHistory {
    private LateHistory() {}

    /** Why some of that agent's may be, or of any agent's for an empty name. */
    public static CompletableFuture<Optional<String>> reason(ClientNode client, String agent) {
        return client.status()
                .thenCombine(client.topology(), (accounts, topology) -> reason(accounts, topology, agent));
    }

    private static Optional<String> reason(List<MemberStatus> accounts, Topology topology, String agent) {
        Set<String> homes = FeedSizes.homes(topology, agent).stream()
                .map(home -> "group-" + home)
                .collect(Collectors.toSet());
        Set<Integer> silent = new TreeSet<>(topology.usedDepots());
        for (MemberStatus account : accounts) {
            DepotStatus depot = account.depot();
            if (depot == null) {
                continue;
            }
            silent.remove(account.group());
            for (DepotStatus.Alert alert : depot.alerts()) {
                if (alert.kind().equals("mail-held") && homes.contains(alert.subject())) {
                    return Optional.of("mail from depot " + account.group() + " to a home waits");
                } else if (alert.kind().equals("out-of-reach")) {
                    // Also of another depot, since an agent on its way there has its outbox with it.
                    return Optional.of("depot " + account.group() + " is out of touch with another group");
                }
            }
        }
        return silent.stream().findFirst().map(depot -> "no leader of depot " + depot + " answers");
    }
}
