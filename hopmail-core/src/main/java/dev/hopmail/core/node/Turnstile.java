package dev.hopmail.core.node;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a server's members make one kind of large copy a few at a time, in the order of asking. One always goes. Whoever waits,
 * or needs long, must keep asking: a place lapses, so that a member which has stopped holds up nobody. Thread-safe.
 */
public final class Turnstile {
    private static final long LAPSE_NANOS = 5_000_000_000L;

    private record Place(long bytes, long askedAt, boolean inside) {}

    private final Map<Object, Place> places = new LinkedHashMap<>();

    /** Takes a place or keeps it, and says whether it is that one's turn. */
    public synchronized boolean enter(Object who, long bytes, long roomBytes, long nanos) {
        places.values().removeIf(place -> nanos - place.askedAt() > LAPSE_NANOS);
        long ahead = places.entrySet().stream()
                .takeWhile(each -> !each.getKey().equals(who))
                .mapToLong(each -> each.getValue().bytes())
                .sum();
        Place before = places.get(who);
        boolean inside = ahead == 0 || ahead + bytes <= roomBytes || (before != null && before.inside());
        places.put(who, new Place(bytes, nanos, inside));
        return inside;
    }

    public synchronized void leave(Object who) {
        places.remove(who);
    }
}
