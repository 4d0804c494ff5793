package dev.hopmail.runtime.host;

import dev.hopmail.core.host.Confirmations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's latest {@link Confirmations} in its folder, one id to a line. Nothing is synced, since no process speaks
 * for one from before a reboot.
 */
final class ConfirmationFile implements AutoCloseable {
    private static final int KEPT = 10_000;
    private static final Logger LOG = LoggerFactory.getLogger(ConfirmationFile.class);

    private final int kept;
    private final Path newer;
    private final Path older;
    private final Set<String> earlier = new HashSet<>();
    // A hung disk must neither stop the host nor fill its heap.
    private final ExecutorService writer = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(KEPT),
            Thread.ofPlatform().daemon().name("confirmations").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private int lines;
    private boolean complained;

    ConfirmationFile(Path folder) {
        this(folder, KEPT);
    }

    ConfirmationFile(Path folder, int kept) {
        this.kept = kept;
        newer = folder.resolve("confirmed");
        older = folder.resolve("confirmed.old");
        List<String> latest = read(newer);
        lines = latest.size();
        earlier.addAll(latest);
        earlier.addAll(read(older));
    }

    private static List<String> read(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", file, e.toString());
            return List.of();
        }
    }

    Confirmations confirmations() {
        return new Confirmations(earlier, id -> writer.execute(() -> append(id)));
    }

    private void append(String id) {
        try {
            if (lines >= kept) {
                lines = 0;
                Files.move(newer, older, StandardCopyOption.ATOMIC_MOVE);
            }
            // The break comes first, so that a torn line spoils no other.
            Files.writeString(newer, "\n" + id, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            lines++;
        } catch (IOException e) {
            if (!complained) {
                LOG.warn("cannot write {}, so a restart will forget confirmations: {}", newer, e.toString());
            }
            complained = true;
        }
    }

    @Override
    public void close() {
        writer.shutdown();
        try {
            var _ = writer.awaitTermination(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
