package dev.hopmail.bridges;

import dev.hopmail.client.SourceRecord;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * The latest records with no time that this run has had acknowledged. A broker repeats some after a reconnection, when
 * their agent may be too far on to compare them.
 */
final class Acknowledged {
    /** Twice what a broker can have under way. */
    private static final int MOST = 1 << 17;

    private record Digest(int sourceAndAgent, long position, int content) {
        Digest(String source, SourceRecord record) {
            this(
                    Objects.hash(source, record.agent()),
                    record.position(),
                    Arrays.hashCode(record.payload().bytes()));
        }
    }

    private final SequencedSet<Digest> latest = new LinkedHashSet<>();

    void add(String source, SourceRecord record) {
        if (record.time() == null && latest.add(new Digest(source, record)) && latest.size() > MOST) {
            latest.removeFirst();
        }
    }

    boolean has(String source, SourceRecord record) {
        return latest.contains(new Digest(source, record));
    }

    void clear() {
        latest.clear();
    }
}
