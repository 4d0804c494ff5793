package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Storage.Piece;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folder of snapshots: for each group a finished one, perhaps a draft, and perhaps one set aside as damaged. */
final class SnapshotFiles {
    private static final Pattern NAME = Pattern.compile("([0-9]{1,9})\\.(snapshot|draft|replaced|pinned|damaged)");

    /** Removes a file that may be large, if it exists. */
    interface Deleter {
        void delete(Path file) throws IOException;
    }

    private final Path folder;
    private final Disk disk;
    private final Deleter deleter;

    // Direct memory is freed only by a collection, which a quiet server may not have for hours.
    private final Queue<ByteBuffer> idleBuffers = new ArrayDeque<>();

    // A replaced snapshot's file is kept to be overwritten, since freeing a large one can stall every sync on the disk.
    private long spareBytes;

    SnapshotFiles(Path folder, Disk disk, Deleter deleter) throws IOException {
        this.deleter = deleter;
        this.folder = folder;
        this.disk = disk;
        disk.delete(spare());
    }

    private Path spare() {
        return folder.resolve("spare");
    }

    /** A second name for a snapshot that is about to be replaced. */
    private Path replaced(int group) {
        return folder.resolve(group + ".replaced");
    }

    /** A second name for a snapshot that a backup reads, which outlasts its replacement. */
    private Path pinned(int group) {
        return folder.resolve(group + ".pinned");
    }

    void pin(int group) throws IOException {
        unpin(group);
        if (Files.exists(finished(group))) {
            disk.link(finished(group), pinned(group));
        }
    }

    void unpin(int group) throws IOException {
        deleter.delete(pinned(group));
    }

    private Path finished(int group) {
        return finished(folder, group);
    }

    static Path finished(Path folder, int group) {
        return folder.resolve(group + ".snapshot");
    }

    private Path draft(int group) {
        return folder.resolve(group + ".draft");
    }

    private Path damaged(int group) {
        return folder.resolve(group + ".damaged");
    }

    Set<Integer> groups() throws IOException {
        Set<Integer> groups = new TreeSet<>();
        // Some ways of copying leave an empty folder out.
        for (Path file : Files.exists(folder) ? Disk.list(folder) : List.<Path>of()) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                groups.add(Integer.parseInt(name.group(1)));
            }
        }
        return groups;
    }

    /** Fills in what the group's snapshot covers. Its chunks are checked as they are read. */
    void describe(int group, Recovery.Holding holding) throws IOException {
        discardDraft(group);
        unpin(group);
        disk.delete(replaced(group));
        String cause = "a damaged snapshot was set aside as " + damaged(group);
        if (Files.exists(finished(group))) {
            try (SnapshotFile file = new SnapshotFile(disk, finished(group))) {
                holding.snapshot = file.description();
                holding.snapshotBytes = file.size();
            } catch (IOException e) {
                if (!DamageException.isDamage(e)) {
                    throw e;
                }
                setAside(group);
                holding.damage = cause;
            }
        }
        if (Files.exists(damaged(group))) {
            holding.doubt = cause;
            holding.scars.add(damaged(group).getFileName() + " of " + Files.getLastModifiedTime(damaged(group)));
        }
    }

    Piece read(int group, long index, long position, int maxBytes) throws IOException {
        try {
            return readOnce(group, index, position, maxBytes);
        } catch (DamageException | EOFException e) {
            // The file may have been replaced, and reused or freed, under this reader. Real damage shows again.
            return readOnce(group, index, position, maxBytes);
        }
    }

    private Piece readOnce(int group, long index, long position, int maxBytes) throws IOException {
        Piece piece = read(finished(group), index, position, maxBytes);
        try {
            return piece.next() == Piece.GONE && Files.exists(pinned(group))
                    ? read(pinned(group), index, position, maxBytes)
                    : piece;
        } catch (IOException e) {
            // The member no longer rests on that file, so only the backup starts again.
            return piece;
        }
    }

    private Piece read(Path snapshot, long index, long position, int maxBytes) throws IOException {
        try (SnapshotFile file = new SnapshotFile(disk, snapshot)) {
            return file.description().index() == index
                    ? file.piece(position, maxBytes)
                    : new Piece(List.of(), Piece.GONE);
        }
    }

    void shedSpareOver(long bytes) throws IOException {
        if (spareBytes > bytes) {
            spareBytes = 0;
            deleter.delete(spare());
        }
    }

    SnapshotDraft startDraft(int group, long expectedBytes) throws IOException {
        if (spareBytes > 0 && spareBytes <= 2 * expectedBytes) {
            spareBytes = 0;
            disk.rename(spare(), draft(group));
        }
        return new SnapshotDraft(disk, draft(group), idleBuffers);
    }

    /** Puts a synced draft in the snapshot's place. That is durable only after {@link #settle}. */
    void promoteDraft(int group) throws IOException {
        disk.delete(replaced(group));
        boolean reusable = Files.exists(finished(group))
                && !(Files.exists(pinned(group)) && Files.isSameFile(pinned(group), finished(group)));
        if (reusable && Files.size(finished(group)) > spareBytes) {
            disk.link(finished(group), replaced(group));
        }
        disk.rename(draft(group), finished(group));
    }

    void settle(int group) throws IOException {
        disk.sync(folder);
        if (Files.exists(replaced(group))) {
            disk.rename(replaced(group), spare());
            spareBytes = Files.size(spare());
        }
        if (Files.exists(damaged(group))) {
            disk.delete(damaged(group));
        }
    }

    void discardDraft(int group) throws IOException {
        deleter.delete(draft(group));
    }

    void setAside(int group) throws IOException {
        if (Files.exists(finished(group))) {
            disk.rename(finished(group), damaged(group));
        }
    }

    void delete(int group) throws IOException {
        for (Path file : List.of(draft(group), replaced(group), pinned(group), damaged(group), finished(group))) {
            deleter.delete(file);
        }
    }
}
