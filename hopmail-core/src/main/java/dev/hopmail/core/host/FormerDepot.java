package dev.hopmail.core.host;

import dev.hopmail.core.cluster.District;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.List;

/**
 * Bears witness to a depot that does not serve the host. Every server may have gone back to before it moved or was
 * added, and then nobody else remembers what was committed since.
 */
final class FormerDepot {
    private static final long LINGER_NANOS = 3_000_000_000L;

    private FormerDepot() {}

    static void testify(Env env, District.Former former, Landmark seen) {
        if (seen.equals(Landmark.NONE)) {
            return;
        }
        List<Link> links = former.members().stream()
                .map(server -> env.connect(server.name(), server.address(), former.depot()))
                .toList();
        links.forEach(link -> link.send(new GroupFrame.Scouting(seen)));
        env.schedule(LINGER_NANOS, () -> links.forEach(Link::close));
    }
}
