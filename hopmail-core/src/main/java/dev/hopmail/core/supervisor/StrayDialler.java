package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Dials the servers that a restore has shut out, one at a time. The greeting names this server's era, which stops one that
 * was only cut off. After a take-over nothing else would, since the old servers know none of the new ones.
 */
final class StrayDialler {
    private final Env env;
    private List<Fence.Stray> strays = List.of();
    private @Nullable Link link;

    StrayDialler(Env env) {
        this.env = env;
    }

    void update(ClusterMap map) {
        strays = Fence.strays(map);
    }

    void dialNext() {
        if (link != null) {
            link.close();
            link = null;
        }
        if (!strays.isEmpty()) {
            Fence.Stray stray = strays.get(env.random().nextInt(strays.size()));
            link = env.connect(stray.name(), stray.address(), Link.SUPERVISOR);
        }
    }
}
