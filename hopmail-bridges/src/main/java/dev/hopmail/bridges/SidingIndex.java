package dev.hopmail.bridges;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;

/** Knows a broker's repeat of a record that has gone to disk, which need not go there again. */
final class SidingIndex {
    /** Twice what an MQTT broker can have under way. */
    private static final int MOST_DIGESTS = 1 << 17;

    private final SequencedSet<UUID> latest = new LinkedHashSet<>();
    private final Positions last = new Positions();

    void add(Siding.Line line) {
        last.put(line.place().source(), line.agent(), line.place().position());
        if (!line.place().unnumbered() && latest.add(line.digest()) && latest.size() > MOST_DIGESTS) {
            latest.removeFirst();
        }
    }

    boolean has(Siding.Line line) {
        Place place = line.place();
        return switch (place.past()) {
            case NEW, MAYBE_REUSED -> false;
            case MAYBE_REPLAYED -> latest.contains(line.digest());
            case REPLAYED -> place.position() <= last.getOr(place.source(), line.agent(), -1);
        };
    }
}
