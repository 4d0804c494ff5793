package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.store.Footprint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A group's holds, and the ids of those that were released last. Any group may add a hold, so copies merge by union. An
 * id that was released keeps a late copy out. Once the id is forgotten such a copy comes back, which stops too much and
 * never too little.
 */
public final class HoldBook {
    /** How the refusal of a hold ends that no group may keep. */
    public static final String RELEASED = " has been released";

    private static final int SPARE_STOPS = 100;
    private static final String ADVICE = ". Release some, or hold a whole region";

    private final HoldSet active = new HoldSet();
    private final SequencedSet<String> released = new LinkedHashSet<>();
    private final int remembered;

    /** It keeps that many released ids. */
    public HoldBook(int remembered) {
        this.remembered = remembered;
    }

    /** Only to be read. */
    public HoldSet active() {
        return active;
    }

    public boolean wasReleased(String id) {
        return released.contains(id);
    }

    /** Whether it has never heard of that hold. */
    public boolean lacks(Hold hold) {
        return active.get(hold.id()) == null && !wasReleased(hold.id());
    }

    /**
     * Throws unless a client may place that hold. No number of other holds keeps out an emergency stop. A caller who may hold only in
     * some regions must leave as many free as its region has, so that it keeps out no other region's.
     */
    public void admit(Hold hold, boolean byRegionsHolder, Topology topology) {
        HoldScope scope = hold.scope();
        if (wasReleased(hold.id())) {
            throw new HopmailException(Problem.CONFLICT, "hold " + hold.id() + RELEASED);
        } else if (!lacks(hold)) {
            return;
        }
        int spare = scope.equals(HoldScope.EVERYTHING) ? SPARE_STOPS : isFirstStopOfRegion(scope) ? SPARE_STOPS / 2 : 0;
        int free = Hold.MOST + spare - active.size();
        if (free <= 0) {
            throw new HopmailException(Problem.CONFLICT, "a cluster may have " + Hold.MOST + " holds" + ADVICE);
        }
        String region = regionOf(scope, topology);
        if (byRegionsHolder && spare == 0 && countIn(region, topology) >= free) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "region " + region + " has as many holds as are left of the cluster's " + Hold.MOST + ADVICE);
        }
    }

    private boolean isFirstStopOfRegion(HoldScope scope) {
        return scope.host().isEmpty()
                && scope.device().isEmpty()
                && active.on("").noneMatch(other -> other.scope().equals(scope));
    }

    private long countIn(String region, Topology topology) {
        return active.all().stream()
                .filter(other -> regionOf(other.scope(), topology).equals(region))
                .count();
    }

    private static String regionOf(HoldScope scope, Topology topology) {
        return scope.region().isEmpty() ? topology.regionOfHost(scope.host()) : scope.region();
    }

    /** Says whether that changed anything. */
    public boolean add(Hold hold) {
        return lacks(hold) && active.add(hold);
    }

    /** The same, even if it was released. */
    public boolean reinstate(Hold hold) {
        released.remove(hold.id());
        return active.add(hold);
    }

    /** Gives the hold, if it had it. */
    public @Nullable Hold release(String id) {
        released.add(id);
        if (released.size() > remembered) {
            released.removeFirst();
        }
        return active.remove(id);
    }

    /** For a new era, whose restore leaves a stop of its own under the same id. */
    public void forgetRestore() {
        active.remove(Hold.RESTORE);
        released.remove(Hold.RESTORE);
    }

    /** At most that many of the latest, oldest first. */
    public List<String> lastReleased(int most) {
        return List.copyOf(released.reversed().stream().limit(most).toList().reversed());
    }

    public long footprint() {
        return active.footprint() + (long) Footprint.NAME * released.size();
    }
}
