package dev.hopmail.bridges;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;

/** Makes a bridge's files and folders, which hold messages, so that only their owner can read them and they outlast a power cut. */
final class PrivateFiles {
    private static final Set<PosixFilePermission> OF_OTHERS = PosixFilePermissions.fromString("------rwx");

    private PrivateFiles() {}

    /** Unless it exists. */
    static void makeFile(Path file) throws IOException {
        if (Files.notExists(file)) {
            FileChannel.open(
                            file,
                            EnumSet.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
                    .close();
            syncNames(file.toRealPath().resolveSibling("."));
        }
    }

    /** Unless it exists. Its name is synced even then, since the run that made it may have been killed before that. */
    static Path makeFolder(Path folder) throws IOException {
        try {
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (FileAlreadyExistsException _) {
            closeToOthers(folder);
        }
        syncNames(folder.resolve(".."));
        return folder;
    }

    /** Release 0.6.0 left its files readable by all. An operator may still give a group access. */
    static void closeToOthers(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.removeAll(OF_OTHERS)) {
            Files.setPosixFilePermissions(path, permissions);
        }
    }

    static void syncNames(Path folder) throws IOException {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        }
    }
}
