package dev.hopmail.runtime.operate;

import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.group.SiteFence;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The alerts of a cluster at two sites that no group can raise. */
final class SilentSite {
    private SilentSite() {}

    static Optional<Alert> shortfall(ClusterMap map) {
        List<String> groups =
                Sites.shortfall(map).stream().map(ClusterMap.Group::label).toList();
        return groups.isEmpty()
                ? Optional.empty()
                : Optional.of(new Alert(
                        "layout-unmet",
                        Sites.LAYOUT,
                        "these groups lack two members at each site, so their mail may have only one, and you cannot fail over: "
                                + Names.summary(groups)
                                + ". Give each site two servers or more, with: hopmail servers add"));
    }

    /** Says what to do when it stalls because one site is silent. */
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
