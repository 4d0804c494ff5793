package dev.hopmail.bridges;

import dev.hopmail.client.Source;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Where a record stands in its source. With neither a boot nor an epoch, the source never restarts.
 *
 * @param topic what the broker keeps in order
 * @param source without the bridge's prefix
 * @param boot of an MQTT publisher whose positions start again
 * @param epoch of the Kafka leader that took the record
 * @param countsFrom the first position of each boot, if positions rise by one
 */
record Place(
        String topic,
        String source,
        @Nullable String boot,
        @Nullable Long epoch,
        @Nullable Long countsFrom,
        long position,
        @Nullable Instant time) {
    /** The position of a record that has none, and so gets a new one each time that it is read. */
    static final long UNNUMBERED = Long.MIN_VALUE;

    Place(String topic, String source, long position, @Nullable Instant time) {
        this(topic, source, null, null, null, position, time);
    }

    boolean unnumbered() {
        return position == UNNUMBERED;
    }

    /** @throws IllegalArgumentException if the boot's id is not one that a source may have */
    Source declareTo(Source plain) {
        Source declared = boot != null ? plain.boot(boot) : epoch != null ? plain.epoch(epoch) : plain.neverRestarts();
        return countsFrom == null ? declared : declared.counting(countsFrom);
    }

    /** Names the part of its source within which positions only rise. */
    String series() {
        return series(source, boot, epoch);
    }

    static String series(String source, @Nullable String boot, @Nullable Long epoch) {
        return source + (boot == null ? "" : "/" + boot) + (epoch == null ? "" : "\n" + epoch);
    }
}
