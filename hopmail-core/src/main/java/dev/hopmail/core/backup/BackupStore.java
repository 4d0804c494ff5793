package dev.hopmail.core.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A folder of files. Every call blocks, and throws {@link BackupException} if the disk refuses it. */
public interface BackupStore {
    /** An open file, which stays readable if it is deleted meanwhile. */
    interface Reader extends AutoCloseable {
        long size();

        /** Exactly that many bytes. */
        byte[] read(long position, int length);

        @Override
        void close();
    }

    /** A new file, which only grows. */
    interface Writer extends AutoCloseable {
        void append(byte[] bytes, int from, int length);

        /** Makes all that was appended durable. */
        void sync();

        /** Whether its name still leads to this very file, and that has so many bytes. */
        boolean inPlace(long bytes);

        @Override
        void close();
    }

    List<String> names();

    /** Null if there is no such file. */
    @Nullable
    Reader open(String name);

    /** There must be no file of that name. */
    Writer create(String name);

    /** Writes a small file durably, and whole or not at all. If it is there after a crash, so is every earlier file. */
    void publish(String name, byte[] content);

    void delete(String name);
}
