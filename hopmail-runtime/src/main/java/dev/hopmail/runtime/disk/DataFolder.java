package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data folder that this process holds, that is this server's, and whose format it can read. */
final class DataFolder implements AutoCloseable {
    static final int VERSION = 1;

    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String FORMAT = "hopmail-data " + VERSION;

    // Closing any descriptor of a file drops the process's lock on it, so a second try must not even open it.
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final FileChannel lock;
    private volatile IdentityFile identity;

    private DataFolder(Path root, String owner, FileChannel lock) {
        this.identity = new IdentityFile(owner, Era.NONE, Era.NONE);
        this.root = root;
        this.lock = lock;
    }

    static DataFolder open(Path path, String owner) throws IOException {
        try {
            DataFolder folder = lock(Files.createDirectories(path).toRealPath(), owner);
            try {
                folder.checkFormat();
                folder.checkOwner();
                var _ = LevelFile.read(folder.root);
                folder.enterNextEra();
                FileStorage.attempt("write its identity again", () -> folder.identity.renew(folder.root));
                folder.makeFolders();
                return folder;
            } catch (IOException e) {
                folder.close();
                throw e;
            }
        } catch (FileSystemException e) {
            throw new IOException("cannot use " + path + " as a data folder; it must be a writable folder: " + e, e);
        }
    }

    private static DataFolder lock(Path root, String owner) throws IOException {
        if (!HELD.add(root)) {
            throw inUse(root);
        }
        try {
            FileChannel lock =
                    FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lock.tryLock() == null) {
                lock.close();
                throw inUse(root);
            }
            return new DataFolder(root, owner, lock);
        } catch (IOException e) {
            HELD.remove(root);
            throw e;
        }
    }

    private static IOException inUse(Path root) {
        return new IOException("the data folder " + root
                + " is in use by another server; stop that one, or give this one a folder of its own");
    }

    private void checkFormat() throws IOException {
        if (!Files.exists(formatFile())) {
            Path draft = Files.writeString(root.resolve("format.draft"), FORMAT + "\n");
            PrivateFiles.sync(draft);
            Files.move(draft, formatFile(), StandardCopyOption.ATOMIC_MOVE);
        }
        String found = read(formatFile());
        if (!found.equals(FORMAT)) {
            throw new IOException(formatFile() + " says \"" + found + "\", and this release reads \"" + FORMAT
                    + "\"; run the release that wrote it, or empty the folder so that peers refill it");
        }
    }

    private void makeFolders() throws IOException {
        requireWritableIfLinked(wal());
        requireWritableIfLinked(snapshots());
        makePrivate(wal());
        makePrivate(snapshots());
        // A killed process may have renamed a snapshot without syncing its name.
        PrivateFiles.sync(snapshots());
        for (Path folder = root; folder != null && Files.isWritable(folder); folder = folder.getParent()) {
            PrivateFiles.sync(folder);
        }
    }

    private static void requireWritableIfLinked(Path folder) throws IOException {
        if (Files.isSymbolicLink(folder) && !Files.isWritable(folder)) {
            throw new IOException(folder + " is a link to " + Files.readSymbolicLink(folder)
                    + ", which is missing or cannot be written. Mount that disk, and check its owner."
                    + " Under systemd, check the unit's ProtectSystem and ProtectHome too");
        }
    }

    /** The root may be a mount point that every user can enter, and that is not this one's to change. */
    private static void makePrivate(Path folder) throws IOException {
        PrivateFiles.folder(folder);
        try {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            LOG.warn("other users may be able to read {}, whose mode this one cannot set: {}", folder, e.toString());
        }
    }

    /** Raft takes entries of equal index and term for equal, so another cluster's log would pass for a prefix of this one's. */
    private void checkOwner() throws IOException {
        IdentityFile found = IdentityFile.read(root, owner());
        if (!found.owner().equals(owner())) {
            throw new IOException("the data folder " + root + " belongs to " + found.owner() + ", not to " + owner()
                    + "; give this server its own folder, or an empty one that its peers will fill");
        }
        identity = found;
    }

    /** The identity names the next era until the switch is whole, so that a start after a kill finishes it. */
    private void enterNextEra() throws IOException {
        Era next = identity.next();
        if (!next.none() && EraFolders.ready(root, next.number())) {
            EraFolders.switchTo(root, next.number());
            write(identity.in(next));
            LOG.info(
                    "{} now holds era {}. What it held before is in {}, and can be deleted",
                    root,
                    next.number(),
                    EraFolders.kept(root, next.number()));
        }
        FileStorage.attempt(
                "delete a staged folder",
                () -> EraFolders.tidy(root, identity.era().number()));
    }

    void write(IdentityFile next) throws IOException {
        if (!next.equals(identity) || Files.notExists(IdentityFile.in(root))) {
            next.write(root);
            identity = next;
        }
    }

    private static String read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
    }

    IdentityFile identity() {
        return identity;
    }

    String owner() {
        return identity.owner();
    }

    Path root() {
        return root;
    }

    Path formatFile() {
        return root.resolve("format");
    }

    Path wal() {
        return root.resolve("wal");
    }

    Path snapshots() {
        return root.resolve("snapshots");
    }

    @Override
    public void close() throws IOException {
        lock.close();
        HELD.remove(root);
    }
}
