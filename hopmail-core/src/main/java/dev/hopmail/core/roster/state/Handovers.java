package dev.hopmail.core.roster.state;

import dev.hopmail.core.cluster.DeviceMask;
import java.util.stream.Stream;

/**
 * The devices that have ever left a host, whose spool may have kept their events. So that it stays bounded, it may seem to have a
 * device that never did, which costs one needless gap. After 10,000 devices that is so for about one name in fifty.
 */
final class Handovers {
    private static final int WORDS = 4_096;
    private static final int COUNTS = 1_024;

    /** {@link DeviceMask}s, of which a name's hash picks one, and then counts of moves, which four masks share. It is empty until the first device. */
    private long[] masks = new long[0];

    /** It is 0 if the device has never left a host. Once it has, one in 1,024 of the others' moves counts too. */
    long movesOf(String device) {
        int word = wordOf(device);
        return masks.length > 0 && DeviceMask.mayHave(masks[word], device) ? masks[WORDS + word % COUNTS] : 0;
    }

    void add(String device) {
        masks = masks.length == 0 ? new long[WORDS + COUNTS] : masks;
        masks[wordOf(device)] |= DeviceMask.of(device);
        masks[WORDS + wordOf(device) % COUNTS]++;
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
