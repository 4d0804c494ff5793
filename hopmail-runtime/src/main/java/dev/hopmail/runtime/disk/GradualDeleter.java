package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Deletes a file's name at once, and frees its blocks a few at a time. Freeing hundreds of megabytes together stalls every
 * sync on the disk for tens of milliseconds. See journal/speed-0.7.0.md.
 */
final class GradualDeleter {
    static final int STEP_BYTES = 8 << 20;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Disk disk;
    private final Executor thread;
    private volatile boolean hurried;

    GradualDeleter(Disk disk, Executor thread) {
        this.disk = disk;
        this.thread = thread;
    }

    /** While it is in a hurry, files are freed whole, also those that it has begun. */
    void hurry(boolean now) {
        hurried = now;
    }

    /** Nothing else may rename or link the file meanwhile. */
    void delete(Path file) throws IOException {
        if (hurried || !Files.isWritable(file) || Files.size(file) <= STEP_BYTES || !hasOneName(file)) {
            disk.delete(file);
            return;
        }
        FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
        try {
            disk.delete(file);
            // Otherwise a power cut could bring back one of its names, on a part of the file.
            disk.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        thread.execute(() -> FileStorage.attempt("free " + file, () -> shrink(channel)));
    }

    private static boolean hasOneName(Path file) throws IOException {
        return file.getFileSystem().supportedFileAttributeViews().contains("unix")
                && !Files.isSymbolicLink(file)
                && Files.getAttribute(file, "unix:nlink").equals(1);
    }

    private void shrink(FileChannel nameless) throws IOException {
        try (nameless) {
            for (long size = nameless.size() - STEP_BYTES; size > 0 && !hurried; size -= STEP_BYTES) {
                // The file system hands blocks back to the device only as it commits, so each step is synced.
                nameless.truncate(size).force(true);
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
    }
}
