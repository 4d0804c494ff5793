package dev.hopmail.cli.backup;

import dev.hopmail.core.backup.Manifest;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * A cut, as commands print it.
 *
 * @param era as text, since JSON's readers round large numbers
 * @param bytes of all its files, which it may share with other cuts
 */
record CutRow(String cluster, String era, long cut, String time, int groups, long bytes, boolean prunable) {
    static CutRow of(Manifest manifest) {
        return new CutRow(
                manifest.cluster(),
                String.valueOf(manifest.era()),
                manifest.cut(),
                Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(manifest.beganMicros()))
                        .toString(),
                manifest.parts().size(),
                manifest.bytes(),
                manifest.prunable());
    }

    static String size(long bytes) {
        return bytes < 100_000 ? (bytes + 999) / 1000 + " kB" : String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
    }
}
