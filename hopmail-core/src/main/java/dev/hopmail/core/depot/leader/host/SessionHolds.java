package dev.hopmail.core.depot.leader.host;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one host has been told of the holds that cover it. Each answer that renews its lease names their digest, and a host
 * with other holds takes no lease from it. So a hold is in force there one lease after its commit at the latest.
 *
 * <p>A long list follows the session's start in pieces, as the link takes them, since hundreds of hosts may return at once.
 */
public final class SessionHolds {
    private static final int HOLDS_A_PIECE = 32;

    /** How many of the latest releases a returning host may have missed, and still be sent only what it lacks. */
    private static final int RELEASES_SEARCHED = 256;

    private final HostSession session;

    /** Those that the host has yet to be sent. */
    private ArrayDeque<Hold> unsent = new ArrayDeque<>(0);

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

    /** Answers an offer that had holds with that digest. */
    void begin(Link link, byte[] kept, long cut, DepotHolds holds, long offered, boolean inPieces) {
        ClusterMap.Host host = session.inMap();
        region = host == null ? "" : host.region();
        List<Hold> its = holds.book.active().at(region, session.host);
        digest = digestOf(its);
        synced = 0;
        unsent = new ArrayDeque<>(0);
        if (digest == offered || !inPieces || its.size() <= HOLDS_A_PIECE) {
            link.sendNow(new DepotFrame.Keep(kept, cut, digest == offered ? null : its, false));
            return;
        }
        DepotFrame.HoldsChanged lacking = changeSince(offered, its, holds.past);
        link.sendNow(new DepotFrame.Keep(kept, cut, lacking == null ? List.of() : null, true));
        if (lacking != null && !lacking.released().isEmpty()) {
            session.send(new DepotFrame.HoldsChanged(List.of(), lacking.released()));
        }
        unsent.addAll(lacking == null ? its : lacking.placed());
        sendPiece(link, unsent);
    }

    /** Looks for so many of the oldest holds, and of the latest that were released, as give that digest. Null if none do. */
    private DepotFrame.@Nullable HoldsChanged changeSince(long offered, List<Hold> its, PastHolds past) {
        Map<Long, Integer> oldestByDigest = new HashMap<>(Map.of(0L, 0));
        long sum = 0;
        for (int count = 0; count < its.size(); count++) {
            sum += HoldSet.digestOf(its.get(count));
            oldestByDigest.put(sum, count + 1);
        }
        Iterator<Hold> latest = covering(past.latest(RELEASES_SEARCHED)).iterator();
        List<String> released = new ArrayList<>();
        long rest = offered;
        while (!oldestByDigest.containsKey(rest) && latest.hasNext()) {
            Hold hold = latest.next();
            rest -= HoldSet.digestOf(hold);
            released.add(hold.id());
        }
        Integer had = oldestByDigest.get(rest);
        return had == null ? null : new DepotFrame.HoldsChanged(its.subList(had, its.size()), released);
    }

    @SuppressWarnings("ReferenceEquality") // Each session has its own.
    private void sendPiece(Link link, ArrayDeque<Hold> ofSession) {
        if (ofSession == unsent && !unsent.isEmpty()) {
            List<Hold> piece = new ArrayList<>();
            while (piece.size() < HOLDS_A_PIECE && !unsent.isEmpty()) {
                piece.add(unsent.remove());
            }
            session.send(new DepotFrame.HoldsChanged(piece, List.of()));
            link.whenDrained(Frame.FRAGMENT_BYTES, () -> sendPiece(link, ofSession));
        }
    }

    /** The digest changes even out of session, since a host that was sent its farewell still has its beats answered. */
    public void changed(List<Hold> placed, List<Hold> released) {
        List<Hold> added = covering(placed);
        List<Hold> ended = covering(released);
        if (!added.isEmpty() || !ended.isEmpty()) {
            digest += digestOf(added) - digestOf(ended);
            if (!unsent.isEmpty() && !ended.isEmpty()) {
                unsent.removeAll(Set.copyOf(ended));
            }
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
