package dev.hopmail.runtime.host;

import dev.hopmail.runtime.files.MachineMemory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The notes of a spool's queues, in {@link MachineMemory}. Without that memory, each start counts as a reboot. */
final class SpoolNotes {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolNotes.class);
    private static final String SUFFIX = ".note";

    private record Place(Path notes, Path data) {}

    private final @Nullable Place place;
    private boolean warned;

    SpoolNotes(@Nullable Path dataFolder) {
        place = dataFolder == null ? null : placeOf(dataFolder.toAbsolutePath());
    }

    private static @Nullable Place placeOf(Path data) {
        try {
            return new Place(MachineMemory.locate("spool " + data + " " + HostLock.identityOfFolder(data)), data);
        } catch (IOException e) {
            LOG.info("Cannot use {}, so the spool takes each start for a reboot: {}", MachineMemory.ROOT, e.toString());
            return null;
        }
    }

    Map<String, String> all() {
        Map<String, String> notes = new HashMap<>();
        if (place != null && Files.exists(place.notes())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(place.notes(), "*" + SUFFIX)) {
                for (Path file : files) {
                    notes.put(file.getFileName().toString().replace(SUFFIX, ""), Files.readString(file));
                }
            } catch (IOException e) {
                warn(e);
            }
        }
        return notes;
    }

    /** By a rename, so that a kill leaves the last note whole. */
    synchronized void write(String queue, String text) {
        if (place == null) {
            return;
        }
        Path file = place.notes().resolve(queue + SUFFIX);
        if (text.isEmpty()) {
            var _ = file.toFile().delete();
            return;
        }
        try {
            if (Files.notExists(place.notes())) {
                MachineMemory.claim(place.notes(), place.data(), _ -> false);
            }
            Files.move(Files.writeString(place.notes().resolve("draft"), text), file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            // An older note would vouch for an old disk.
            var _ = file.toFile().delete();
            warn(e);
        }
    }

    private synchronized void warn(IOException e) {
        if (!warned) {
            warned = true;
            LOG.warn("Cannot keep the spool's notes, so it may take a restart for a reboot: {}", e.toString());
        }
    }
}
