package dev.hopmail.core.host;

import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A host's links to its depot's members while it has no code, which open no session. A failover asks for pledges over them,
 * and until then the roster may be stalled, so that the code cannot come.
 */
final class PledgeLinks {
    /** Well within the time that a failover waits for an answer. */
    private static final int ROUND_BEATS = 5;

    private final Env env;
    private final Map<Server, Link> links = new LinkedHashMap<>();
    private int beats;

    PledgeLinks(Env env) {
        this.env = env;
    }

    void beat(District district, Landmark seen) {
        if (++beats % ROUND_BEATS != 0 || !Sites.areTwo(district.members())) {
            return;
        }
        for (Server server : district.members()) {
            // A server asks only over a link on which it has heard something.
            links.computeIfAbsent(server, _ -> env.connect(server.name(), server.address(), district.depot()))
                    .send(new GroupFrame.Scouting(seen));
        }
    }

    void closed(Link link) {
        links.values().remove(link);
    }

    void closeAll() {
        List.copyOf(links.values()).forEach(Link::close);
        links.clear();
    }
}
