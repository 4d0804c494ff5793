package dev.hopmail.core.depot.leader.host;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one host has been told of the holds that cover it. Each answer that renews its lease names their digest, and a host
 * with other holds takes no lease from it. So a hold is in force there one lease after its commit at the latest.
 */
public final class SessionHolds {
    private final HostSession session;

    /** As of its last offer, so that each hold is counted out as it was counted in. */
    private String region = "";

    private long digest;
    private long synced;

    SessionHolds(HostSession session) {
        this.session = session;
    }

    public long digest() {
        return digest;
    }

    /** Gives the holds that the host must have, or null if it has offered just those. */
    @Nullable
    List<Hold> begin(HoldSet all, long offered) {
        ClusterMap.Host host = session.inMap();
        region = host == null ? "" : host.region();
        List<Hold> its = all.at(region, session.host);
        digest = digestOf(its);
        synced = 0;
        return digest == offered ? null : its;
    }

    /** The digest changes even out of session, since a host that was sent its farewell still has its beats answered. */
    public void changed(List<Hold> placed, List<Hold> released) {
        List<Hold> added = covering(placed);
        List<Hold> ended = covering(released);
        if (!added.isEmpty() || !ended.isEmpty()) {
            digest += digestOf(added) - digestOf(ended);
            session.send(new DepotFrame.HoldsChanged(
                    added, ended.stream().map(Hold::id).toList()));
        }
    }

    public void synced(long itsDigest) {
        synced = itsDigest;
    }

    /** Whether the process that has the session has synced every hold that covers it. */
    public boolean inStep() {
        return session.inSession() && synced == digest;
    }

    private List<Hold> covering(List<Hold> holds) {
        return holds.stream()
                .filter(hold -> hold.scope().coversHost(region, session.host))
                .toList();
    }

    private static long digestOf(List<Hold> holds) {
        return holds.stream().mapToLong(HoldSet::digestOf).sum();
    }
}
