package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.hold.PastHolds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a hold that stops a command, in a few look-ups however many there are. A released one counts if the command was
 * recorded before its end, since a hold does not meet a command whose agent is between depots, or whose depot hears of it late.
 */
final class HoldIndex {
    private static final long IN_FORCE = Long.MAX_VALUE;
    // No name has a line break.
    private static final String UNKNOWN = "\n";

    /** {@code until} is the version of the book that released it. */
    private record Stop(long until, Hold hold) {
        String label() {
            return until == IN_FORCE ? hold.label() : new PastHolds.Past(until, hold, 0).label();
        }
    }

    /** What the index was built from. */
    record Stamp(long version, long active, long past) {}

    private final DepotHolds holds;
    /** The one that ends last, for each scope. Each is also under the scopes that leave its region or its whole place unknown. */
    private final Map<HoldScope, Stop> byScope = new HashMap<>();

    /** By the last depot that was then in use, the version of the latest release. */
    private final NavigableMap<Integer, Long> releasedAmong = new TreeMap<>();

    private @Nullable Stop restore;
    private @Nullable Stamp built;

    HoldIndex(DepotHolds holds) {
        this.holds = holds;
    }

    Stamp stamp() {
        return new Stamp(holds.version(), holds.book.active().digest(), holds.past.footprint());
    }

    /** A version of the book that the command is known to be no older than. None is older than the depot that recorded it. */
    long bookOf(Effects.Pending effect) {
        if (effect.book() >= 0) {
            return effect.book();
        }
        refresh();
        Map.Entry<Integer, Long> before = releasedAmong.lowerEntry((int) -effect.book());
        return before == null ? 0 : before.getValue();
    }

    /**
     * The label of a hold that stops a command which was recorded under that version of the book, or null.
     *
     * @param region empty if it is not known
     * @param shared a shared connector has the same device at every host, so it is held wherever its hold says that it is, unless that is confined
     */
    @Nullable
    String stopping(String device, String region, String host, boolean shared, long book) {
        if (holds.book.active().isEmpty() && !holds.past.anyAfter(book)) {
            return null;
        }
        refresh();
        String folded = HoldScope.fold(device);
        Stop found = shared ? byScope.get(new HoldScope(UNKNOWN, UNKNOWN, folded)) : null;
        for (String itsDevice : List.of(folded, "")) {
            for (String itsHost : List.of(host, "")) {
                for (String itsRegion : List.of(region.isEmpty() ? UNKNOWN : region, "")) {
                    found = later(found, byScope.get(new HoldScope(itsRegion, itsHost, itsDevice)));
                }
            }
        }
        return label(found, book);
    }

    /** The same for a restore's stop that has ended, which {@link #stopping} leaves out. */
    @Nullable
    String endedRestore(long book) {
        if (!holds.past.anyAfter(book)) {
            return null;
        }
        refresh();
        return label(restore, book);
    }

    private static @Nullable String label(@Nullable Stop stop, long book) {
        return stop != null && stop.until() > book ? stop.label() : null;
    }

    private void refresh() {
        Stamp now = stamp();
        if (!now.equals(built)) {
            built = now;
            byScope.clear();
            releasedAmong.clear();
            restore = null;
            holds.book.active().all().forEach(hold -> add(new Stop(IN_FORCE, hold)));
            for (PastHolds.Past past : holds.past.after(0)) {
                add(new Stop(past.version(), past.hold()));
                if (past.lastDepot() != 0) {
                    releasedAmong.put(past.lastDepot(), past.version());
                }
            }
        }
    }

    private void add(Stop stop) {
        if (stop.hold().id().equals(Hold.RESTORE)) {
            restore = stop.until() == IN_FORCE ? restore : later(restore, stop);
            return;
        }
        HoldScope scope = stop.hold().scope();
        String device = HoldScope.fold(scope.device());
        byScope.merge(new HoldScope(scope.region(), scope.host(), device), stop, HoldIndex::later);
        byScope.merge(new HoldScope(UNKNOWN, scope.host(), device), stop, HoldIndex::later);
        if (!scope.device().isEmpty() && !stop.hold().confined()) {
            byScope.merge(new HoldScope(UNKNOWN, UNKNOWN, device), stop, HoldIndex::later);
        }
    }

    private static @Nullable Stop later(@Nullable Stop first, @Nullable Stop second) {
        return first == null || (second != null && second.until() > first.until()) ? second : first;
    }
}
