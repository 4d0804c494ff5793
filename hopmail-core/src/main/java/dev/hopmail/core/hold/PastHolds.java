package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Since;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest released holds, by the version of the roster's book that released each. A command notes the
 * version that its depot had when it was recorded, so any depot can tell which holds it has outwaited, without a clock.
 */
public final class PastHolds {
    /** Twice as many as can be released in one go. */
    public static final int MOST = 2 * Hold.MOST;

    /** {@code lastDepot} is the highest that had ever had a host by then, or 0 if that was not noted. */
    public record Past(long version, Hold hold, @Since(9) int lastDepot) {
        public String label() {
            return hold.label() + ", which may have been in force while the command waited";
        }

        private long footprint() {
            return HoldSet.footprintOf(hold);
        }
    }

    /** {@code forgotten} is the version of the latest release that is no longer listed, or 0. */
    public record Image(List<Past> holds, long forgotten) {
        public static final Image NONE = new Image(List.of(), 0);
    }

    private final NavigableMap<Long, Past> byVersion = new TreeMap<>();
    private long forgotten;
    private long footprint;

    public void add(Past past) {
        if (past.version() > forgotten && byVersion.putIfAbsent(past.version(), past) == null) {
            footprint += past.footprint();
            if (byVersion.size() > MOST) {
                forgotten = byVersion.firstKey();
                footprint -= byVersion.pollFirstEntry().getValue().footprint();
            }
        }
    }

    public void addAll(Image image) {
        image.holds().forEach(this::add);
        forgotten = Math.max(forgotten, image.forgotten());
    }

    /** Those that were released after that version. */
    public Collection<Past> after(long version) {
        return byVersion.tailMap(version, false).values();
    }

    /** At most so many, the latest first. */
    public List<Hold> latest(int most) {
        return byVersion.descendingMap().values().stream()
                .limit(most)
                .map(Past::hold)
                .toList();
    }

    /** Whether any was, be it remembered or not. */
    public boolean anyAfter(long version) {
        return !byVersion.isEmpty() && byVersion.lastKey() > version;
    }

    /** Whether one of those is no longer remembered. */
    public boolean forgotAnyAfter(long version) {
        return forgotten > version;
    }

    public Image imageAfter(long version) {
        return new Image(List.copyOf(after(version)), forgotten);
    }

    public void clear() {
        byVersion.clear();
        forgotten = 0;
        footprint = 0;
    }

    public long footprint() {
        return footprint;
    }
}
