package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The renames that an injected power cut takes back. */
final class UnsyncedRenames {
    /** {@code replaced} keeps the contents of the file that had the new name. */
    private record Rename(Path from, Path to, @Nullable FileChannel replaced) {}

    private final ArrayDeque<Rename> renames = new ArrayDeque<>();

    void move(Path from, Path to) throws IOException {
        FileChannel replaced = Files.exists(to) ? FileChannel.open(to) : null;
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        renames.add(new Rename(from, to, replaced));
    }

    void synced(Path folder) throws IOException {
        for (Iterator<Rename> all = renames.iterator(); all.hasNext(); ) {
            Rename rename = all.next();
            if (folder.equals(rename.to.getParent())) {
                all.remove();
                if (rename.replaced != null) {
                    rename.replaced.close();
                }
            }
        }
    }

    void undo() {
        while (!renames.isEmpty()) {
            Rename rename = renames.removeLast();
            try (FileChannel replaced = rename.replaced) {
                if (Files.exists(rename.to)) {
                    Files.move(rename.to, rename.from, StandardCopyOption.REPLACE_EXISTING);
                }
                if (replaced != null) {
                    Files.copy(Channels.newInputStream(replaced), rename.to);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
