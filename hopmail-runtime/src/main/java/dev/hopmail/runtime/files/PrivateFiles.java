package dev.hopmail.runtime.files;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.stream.Stream;

/** Writes files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Makes a folder and its missing parents. Each new name is synced, or a power cut could take all below it. */
    public static Path folder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = folder(parentOf(folder));
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            giveToOwnerOf(parent, folder);
            sync(parent);
        }
        return folder;
    }

    /** Deletes a folder and all that is in it. What something else deletes meanwhile is no error. */
    public static void deleteTree(Path folder) throws IOException {
        if (Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> entries = Files.list(folder)) {
                for (Path entry : entries.toList()) {
                    deleteTree(entry);
                }
            } catch (NoSuchFileException gone) {
                return;
            }
        }
        Files.deleteIfExists(folder);
    }

    public static void replace(Path file, byte[] bytes) throws IOException {
        Path folder = folder(parentOf(file));
        Path next = Files.createTempFile(folder, "." + file.getFileName(), ".new");
        try {
            try (FileChannel channel = FileChannel.open(next, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
                Channels.newOutputStream(channel).write(bytes);
                giveToOwnerOf(folder, next);
                channel.force(true);
            }
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(next);
        }
        sync(folder);
    }

    /** What root writes in a service's folder must be the service's, or that could not start again. */
    private static void giveToOwnerOf(Path folder, Path made) throws IOException {
        if (!Files.getAttribute(made, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(0)
                || Files.getAttribute(folder, "unix:uid").equals(0)) {
            return;
        }
        PosixFileAttributes model = Files.readAttributes(folder, PosixFileAttributes.class);
        if (!model.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
            var view = Files.getFileAttributeView(made, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
            view.setGroup(model.group());
            view.setOwner(model.owner());
        }
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    /** Syncs a file, or a folder's names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
