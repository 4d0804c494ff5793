package dev.hopmail.sim;

import dev.hopmail.sim.world.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Appends a line for each test, with the fingerprints of its worlds, to the file that {@code -Dfingerprints} names. */
public final class FingerprintLog implements AfterEachCallback {
    private final Path file = Path.of(System.getProperty("fingerprints"));
    private final Queue<Fingerprint> worlds = new ConcurrentLinkedQueue<>();

    public FingerprintLog() {
        Fingerprint.collect(worlds::add);
    }

    @Override
    public void afterEach(ExtensionContext test) throws IOException {
        // A sum, since seeds that run side by side begin in any order.
        long sum = worlds.stream().mapToLong(Fingerprint::value).sum();
        String line = "%s %d worlds %016x%n".formatted(test.getUniqueId(), worlds.size(), sum);
        worlds.clear();
        Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
