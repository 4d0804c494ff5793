package dev.hopmail.runtime.operate;

import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.group.SiteFence;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Says what to do when a cluster at two sites stalls because one of them is silent. */
final class SilentSite {
    private SilentSite() {}

    static Optional<Alert> alert(ClusterMap map, Set<String> up, List<Alert> others) {
        Sites sites = Sites.of(map);
        List<String> silent = sites.names().stream()
                .filter(site -> sites.at(site, List.copyOf(up)).isEmpty())
                .toList();
        if (silent.size() != 1 || others.stream().anyMatch(alert -> alert.kind().equals(SiteFence.ONE_SITE))) {
            return Optional.empty();
        }
        return Optional.of(new Alert(
                "site-silent",
                silent.getFirst(),
                "none of its servers answers. If they are off, and not just cut off, run: hopmail failover --to "
                        + sites.otherThan(silent.getFirst()) + " --other-is-off"));
    }

    static boolean followsFailover(Alert alert) {
        return alert.kind().equals(SiteFence.ONE_SITE) || alert.kind().equals(SiteFence.REJOINING);
    }
}
