package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A data folder that this process holds, that is this server's, and whose format it can read. */
final class DataFolder implements AutoCloseable {
    static final int VERSION = 1;

    private static final String FORMAT = "hopmail-data " + VERSION;

    // Closing any descriptor of a file drops the process's lock on it, so a second try must not even open it.
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final String owner;
    private final FileChannel lock;

    private DataFolder(Path root, String owner, FileChannel lock) {
        this.owner = owner;
        this.root = root;
        this.lock = lock;
    }

    static DataFolder open(Path path, String owner) throws IOException {
        try {
            DataFolder folder = lock(Files.createDirectories(path).toRealPath(), owner);
            try {
                folder.checkFormat();
                folder.checkOwner();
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
        Files.createDirectories(wal());
        // A killed process may have renamed a snapshot without syncing its name.
        PrivateFiles.sync(Files.createDirectories(snapshots()));
        for (Path folder = root; folder != null && Files.isWritable(folder); folder = folder.getParent()) {
            PrivateFiles.sync(folder);
        }
    }

    /** Raft takes entries of equal index and term for equal, so another cluster's log would pass for a prefix of this one's. */
    private void checkOwner() throws IOException {
        String found = Files.notExists(identityFile()) ? owner : read(identityFile());
        if (!found.equals(owner)) {
            throw new IOException("the data folder " + root + " belongs to " + found + ", not to " + owner
                    + "; give this server its own folder, or an empty one that its peers will fill");
        }
    }

    /** {@code terms} has each group's, unless its log is a copy and so may not be the latest. */
    void adopt(Map<Integer, Long> terms) throws IOException {
        boolean first = Files.notExists(identityFile());
        // Before the identity, or a kill could leave the terms of an earlier upgrade.
        FileStorage.attempt("note beside the data folder that it is in use", () -> {
            if ((first && !terms.isEmpty()) || adoption().isEmpty()) {
                List<String> lines = new ArrayList<>(List.of(owner));
                terms.forEach((group, term) -> lines.add(group + " " + term));
                write(adoptionFile(), String.join("\n", lines));
            }
        });
        if (first) {
            write(identityFile(), owner);
        }
    }

    /**
     * Whether an earlier release's copy, whose groups have those terms, has taken the place of a folder that this release
     * has run on. A term above the upgrade's shows that the earlier release has run on it since.
     */
    boolean predatesItsAdoption(Map<Integer, Long> terms) throws IOException {
        List<String> adoption = Files.notExists(identityFile()) ? adoption() : List.of();
        return !adoption.isEmpty()
                && adoption.stream()
                        .skip(1)
                        .map(line -> line.split(" ", 2))
                        .noneMatch(was -> terms.getOrDefault(Integer.valueOf(was[0]), 0L) > Long.parseLong(was[1]));
    }

    /** The lines of this server's note, or none. */
    private List<String> adoption() throws IOException {
        List<String> lines =
                Files.isReadable(adoptionFile()) ? read(adoptionFile()).lines().toList() : List.of();
        return lines.indexOf(owner) == 0 ? lines : List.of();
    }

    /** Beside the folder, so that a restore does not take it back. */
    private Path adoptionFile() {
        return root.resolveSibling("." + root.getFileName() + ".adopted");
    }

    private static void write(Path file, String text) throws IOException {
        PrivateFiles.replace(file, (text + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static String read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
    }

    private Path identityFile() {
        return root.resolve("identity");
    }

    String owner() {
        return owner;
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
