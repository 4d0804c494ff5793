package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.UUID;

/**
 * Tells a copy of a data folder from the folder itself, and marks each group of a copy until its peers vouch for it.
 *
 * <p>Each start makes an empty file, the anchor, and notes when the file system says that it was born. A copy of a file is
 * born later. A new name each time shows up a copy that is put back over the folder, too. Inode and device numbers would
 * not do, since some file systems change them at a reboot, and a power cut must need no operator.
 *
 * <p>An image of a disk keeps its anchor, and a folder of an earlier release has none. An operator can say that such a folder
 * is a copy, by a file named {@code copied} in it, as the steps for a restore did up to release 0.4.0.
 */
final class CopyMarks {
    private final Path root;
    private final Path anchors;
    private final Path note;

    /** Marks the groups if the folder is a copy. */
    CopyMarks(DataFolder folder, Set<Integer> groups) throws IOException {
        root = folder.root();
        anchors = PrivateFiles.folder(root.resolve("anchors"));
        // With the log, so that even a copy of only the files that seem to matter has it.
        note = folder.wal().resolve("last-start");
        Path declared = root.resolve("copied");
        if (Files.exists(declared) || (Files.exists(note) && !anchored())) {
            for (int group : groups) {
                Files.write(mark(group), new byte[0]);
            }
            PrivateFiles.sync(root);
            if (Files.deleteIfExists(declared)) {
                PrivateFiles.sync(root);
            }
        }
        // A full disk must not stop the start, and the last anchor serves nearly as well.
        FileStorage.attempt("make a new anchor", this::renew);
    }

    private boolean anchored() throws IOException {
        String noted = new String(Files.readAllBytes(note), StandardCharsets.UTF_8);
        for (Path anchor : Disk.list(anchors)) {
            if (describe(anchor).equals(noted)) {
                return true;
            }
        }
        return false;
    }

    /** In this order, so that a power cut at any point leaves the anchor that the note names. */
    private void renew() throws IOException {
        Path anchor = Files.createFile(anchors.resolve(UUID.randomUUID().toString()));
        PrivateFiles.sync(anchor);
        PrivateFiles.sync(anchors);
        PrivateFiles.replace(note, describe(anchor).getBytes(StandardCharsets.UTF_8));
        for (Path other : Disk.list(anchors)) {
            if (!other.equals(anchor)) {
                Files.delete(other);
            }
        }
    }

    private static String describe(Path anchor) throws IOException {
        return anchor.getFileName() + " "
                + Files.readAttributes(anchor, BasicFileAttributes.class).creationTime() + "\n";
    }

    boolean has(int group) {
        return Files.exists(mark(group));
    }

    void remove(int group) throws IOException {
        if (Files.deleteIfExists(mark(group))) {
            PrivateFiles.sync(root);
        }
    }

    private Path mark(int group) {
        return root.resolve("copied-" + group);
    }
}
