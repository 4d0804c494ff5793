package dev.hopmail.runtime.net;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** How much of this machine's processor time a hypervisor withholds, as Linux counts it. Elsewhere that is always 0. */
final class StolenTime {
    /** The columns for guests, which follow, repeat time that these have counted. */
    private static final int COLUMNS = 8;

    private final Path file;
    private long lastStolen;
    private long lastTotal;

    StolenTime(Path file) {
        this.file = file;
    }

    int percentSinceAsked() {
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            long[] ticks = Arrays.stream(
                            Objects.requireNonNullElse(lines.readLine(), "").split(" +"))
                    .skip(1)
                    .limit(COLUMNS)
                    .mapToLong(Long::parseLong)
                    .toArray();
            if (ticks.length < COLUMNS) {
                return 0;
            }
            long stolen = ticks[COLUMNS - 1] - lastStolen;
            long total = Arrays.stream(ticks).sum() - lastTotal;
            lastStolen += stolen;
            lastTotal += total;
            return Math.clamp(100 * stolen / Math.max(1, total), 0, 100);
        } catch (IOException | NumberFormatException unknown) {
            return 0;
        }
    }
}
