package dev.hopmail.runtime.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Folders in Linux's shared memory, each about one data folder. They outlast a process but not a reboot, and no backup or disk image has them. */
public final class MachineMemory {
    public static final Path ROOT = Path.of("/dev/shm");

    private static final Logger LOG = LoggerFactory.getLogger(MachineMemory.class);
    private static final String LINK = "data";
    private static final String VIEW = "view";

    private MachineMemory() {}

    /** The folder of that identity, which may not exist yet. Throws if this machine has no such memory. */
    public static Path locate(String identity) throws IOException {
        if (!Files.getFileStore(ROOT).type().equals("tmpfs")) {
            throw new IOException("it is not a tmpfs");
        }
        UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
        Path all = PrivateFiles.folder(ROOT.resolve("hopmail-" + user.getName()));
        if (!Files.getOwner(all, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException(all + " belongs to another user");
        }
        return all.resolve(hash(identity));
    }

    /** Makes that folder if need be. It first deletes those whose data folder has gone, and any other that is superseded. */
    public static void claim(Path own, Path data, Predicate<Path> superseded) throws IOException {
        claim(own, data, superseded, view());
    }

    /** A link says that a data folder has gone only in the view of the file system in which it was made. */
    static void claim(Path own, Path data, Predicate<Path> superseded, String view) throws IOException {
        String mark = VIEW + "-" + hash(view);
        List<Path> all;
        try (Stream<Path> folders = Files.list(own.resolve("..").normalize())) {
            all = folders.toList();
        }
        for (Path other : all) {
            boolean gone = Files.exists(other.resolve(mark))
                    && Files.isSymbolicLink(other.resolve(LINK))
                    && Files.notExists(other.resolve(LINK));
            if (gone || (!other.equals(own) && superseded.test(other))) {
                deleteStray(other);
            }
        }
        if (Files.notExists(own)) {
            Files.createSymbolicLink(PrivateFiles.folder(own).resolve(LINK), data);
            Files.write(own.resolve(mark), new byte[0]);
        }
    }

    /** Containers may share this memory. Linux uses a namespace's number again, so the root's age goes with it. */
    private static String view() throws IOException {
        Path namespace = Path.of("/proc/self/ns/mnt");
        return (Files.isSymbolicLink(namespace) ? Files.readSymbolicLink(namespace) : "") + " "
                + Files.readAttributes(Path.of("/"), BasicFileAttributes.class).creationTime();
    }

    /** Any text as part of a file's name. */
    public static String hash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
    }

    private static void deleteStray(Path stray) {
        try {
            PrivateFiles.deleteTree(stray);
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("Cannot delete {}, as when another process is deleting it too", stray, e);
        }
    }
}
