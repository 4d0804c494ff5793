package dev.hopmail.runtime.backup;

import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupStore;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder of backups. Only their owner can read its files, which hold every agent's state. */
public final class BackupFolder implements BackupStore {
    private static final String LOCK = "lock";
    private static final Pattern DRAFT = Pattern.compile("\\.(latest|cut-.*\\.manifest)\\d+\\.new");
    private static final FileAttribute<?> PRIVATE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private interface Action<T extends @Nullable Object> {
        T run() throws IOException;
    }

    /** The right to write the folder, which ends with its process. */
    public interface Lock extends AutoCloseable {
        @Override
        void close() throws IOException;
    }

    private final Path folder;

    public BackupFolder(Path folder) {
        this.folder = folder;
    }

    /** Makes the folder if need be. Throws if another backup is writing it. */
    public Lock lock() throws IOException {
        if (Files.exists(folder) && !Files.isDirectory(folder)) {
            throw new IOException(folder + " is not a folder");
        }
        FileChannel file = FileChannel.open(
                PrivateFiles.folder(folder).resolve(LOCK),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PRIVATE);
        try {
            if (file.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException taken) {
            file.close();
            throw new IOException(
                    "another backup is writing " + folder + "; end that one, or use another folder", taken);
        }
        names().stream().filter(DRAFT.asMatchPredicate()).forEach(this::delete);
        return file::close;
    }

    @Override
    public List<String> names() {
        return attempt("it", "read", () -> {
            try (Stream<Path> files = Files.list(folder)) {
                return files.map(file -> String.valueOf(file.getFileName()))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public @Nullable Reader open(String name) {
        return BackupFolder.<@Nullable Reader>attempt(name, "read", () -> {
            try {
                return new OpenFile(name, FileChannel.open(folder.resolve(name)));
            } catch (NoSuchFileException missing) {
                return null;
            }
        });
    }

    @Override
    public Writer create(String name) {
        // A write at its own position would fill a shortened file with zeros, up to the right length.
        Set<StandardOpenOption> fresh = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.APPEND);
        return attempt(
                name, "written", () -> new OpenFile(name, FileChannel.open(folder.resolve(name), fresh, PRIVATE)));
    }

    @Override
    public void publish(String name, byte[] content) {
        var _ = attempt(name, "written", () -> {
            PrivateFiles.sync(folder);
            PrivateFiles.replace(folder.resolve(name), content);
            return name;
        });
    }

    @Override
    public void delete(String name) {
        var _ = attempt(name, "deleted", () -> {
            // So that no power cut brings back a manifest whose files went after it.
            if (Files.deleteIfExists(folder.resolve(name)) && name.endsWith(".manifest")) {
                PrivateFiles.sync(folder);
            }
            return name;
        });
    }

    private static <T extends @Nullable Object> T attempt(String name, String done, Action<T> action) {
        try {
            return action.run();
        } catch (IOException e) {
            String cause = switch (e) {
                case NoSuchFileException _ -> "there is no such folder";
                case NotDirectoryException _ -> "it is not a folder";
                case AccessDeniedException _ -> "permission is denied";
                case FileSystemException refusal when refusal.getReason() != null -> refusal.getReason();
                default -> e.getMessage();
            };
            throw new BackupException(name + " cannot be " + done + ": " + cause, e);
        }
    }

    /** What tells the file of that name from any other that is open, or null if there is none. */
    private @Nullable Object keyOf(String name) throws IOException {
        try {
            return Objects.requireNonNullElse(
                    Files.readAttributes(folder.resolve(name), BasicFileAttributes.class)
                            .fileKey(),
                    name);
        } catch (NoSuchFileException missing) {
            return null;
        }
    }

    private final class OpenFile implements Reader, Writer {
        private final String name;
        private final FileChannel channel;
        private final @Nullable Object key;

        OpenFile(String name, FileChannel channel) throws IOException {
            this.name = name;
            this.channel = channel;
            this.key = keyOf(name);
        }

        @Override
        public boolean inPlace(long bytes) {
            return attempt(name, "read", () -> key != null && key.equals(keyOf(name)) && channel.size() == bytes);
        }

        @Override
        public long size() {
            return attempt(name, "read", channel::size);
        }

        @Override
        public byte[] read(long position, int length) {
            return attempt(name, "read", () -> {
                ByteBuffer into = ByteBuffer.allocate(length);
                while (into.hasRemaining()) {
                    if (channel.read(into, position + into.position()) < 0) {
                        throw new EOFException("it has become shorter");
                    }
                }
                return into.array();
            });
        }

        @Override
        public void append(byte[] bytes, int from, int length) {
            for (ByteBuffer left = ByteBuffer.wrap(bytes, from, length); left.hasRemaining(); ) {
                var _ = attempt(name, "written", () -> channel.write(left));
            }
        }

        @Override
        public void sync() {
            var _ = attempt(name, "written", () -> {
                channel.force(false);
                return name;
            });
        }

        @Override
        public void close() {
            var _ = attempt(name, "closed", () -> {
                channel.close();
                return name;
            });
        }
    }
}
