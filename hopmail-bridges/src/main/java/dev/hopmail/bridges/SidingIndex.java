package dev.hopmail.bridges;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;

/** Knows a repeat of a record that has gone to disk, which need not go there again. */
final class SidingIndex {
    /** Twice what an MQTT broker can have under way. */
    private static final int MOST_DIGESTS = 1 << 17;

    private final SequencedSet<UUID> latest = new LinkedHashSet<>();
    private final Positions last = new Positions();

    void add(Siding.Line line) {
        last.put(line.place().series(), line.agent(), line.place().position());
        if (!line.place().unnumbered() && latest.add(line.digest()) && latest.size() > MOST_DIGESTS) {
            latest.removeFirst();
        }
    }

    /** Kafka vouches for an offset within its epoch. A publisher's other message under an old position must reach its agent, to be refused. */
    boolean has(Siding.Line line) {
        Place place = line.place();
        return place.epoch() != null
                ? place.position() <= last.getOr(place.series(), line.agent(), -1)
                : latest.contains(line.digest());
    }
}
