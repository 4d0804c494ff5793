package dev.hopmail.core.roster.state;

import dev.hopmail.core.cluster.DeviceMask;
import java.util.stream.Stream;

/**
 * The devices that have ever left a host, whose spool may have kept their events. So that it stays bounded, it may seem to have a
 * device that never did, which costs one needless gap. After 10,000 devices that is so for about one name in fifty.
 */
final class Handovers {
    private static final int WORDS = 4_096;

    /** {@link DeviceMask}s, of which a name's hash picks one. It is empty until the first device. */
    private long[] masks = new long[0];

    boolean mayHave(String device) {
        return masks.length > 0 && DeviceMask.mayHave(masks[wordOf(device)], device);
    }

    void add(String device) {
        masks = masks.length == 0 ? new long[WORDS] : masks;
        masks[wordOf(device)] |= DeviceMask.of(device);
    }

    private static int wordOf(String device) {
        return Math.floorMod(device.hashCode(), WORDS);
    }

    long footprint() {
        return (long) Long.BYTES * masks.length;
    }

    void apply(RosterRecord.HandedOn saved) {
        masks = saved.masks().clone();
    }

    Stream<RosterRecord> asRecords() {
        return masks.length == 0 ? Stream.empty() : Stream.of(new RosterRecord.HandedOn(masks.clone()));
    }
}
