package dev.hopmail.core.depot.state;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.util.ArrayList;
import java.util.List;

/** An agent's latest hops, oldest first. They are kept encoded, or they would be most of the objects that it has. */
final class Trail {
    private static final int LENGTH = 8;
    private static final Codec<AgentInfo.Hop> HOPS = Codec.of(AgentInfo.Hop.class);

    private Trail() {}

    static byte[] pack(List<AgentInfo.Hop> hops) {
        Out out = new Out(32 * hops.size());
        hops.subList(Math.max(0, hops.size() - LENGTH), hops.size()).forEach(hop -> HOPS.write(out, hop));
        return out.toBytes();
    }

    static List<AgentInfo.Hop> unpack(byte[] trail) {
        List<AgentInfo.Hop> hops = new ArrayList<>(LENGTH + 1);
        for (In in = new In(trail); in.hasMore(); ) {
            hops.add(HOPS.read(in));
        }
        return hops;
    }
}
