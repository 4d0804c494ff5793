package dev.hopmail.core.backup;

import java.nio.ByteBuffer;
import java.util.List;

/** A snapshot or a log that is being written, as {@link Backup} reads it. */
final class DataFile {
    // So that no one sync takes long, or disturbs a server on the same disk.
    private static final long SYNC_BYTES = 16 << 20;

    private final String name;
    private final BackupStore.Writer writer;
    private final Sha256 digest = new Sha256();
    private long bytes;
    private long syncedBytes;

    DataFile(BackupStore.Writer writer, String name) {
        this.name = name;
        this.writer = writer;
    }

    String name() {
        return name;
    }

    long bytes() {
        return bytes;
    }

    /** Returns how many bytes that took. */
    int append(List<byte[]> records) {
        ByteBuffer packed = ByteBuffer.allocate(records.stream()
                .mapToInt(record -> Integer.BYTES + record.length)
                .sum());
        records.forEach(record -> packed.putInt(record.length).put(record));
        writer.append(packed.array(), 0, packed.capacity());
        digest.add(packed.array(), 0, packed.capacity());
        bytes += packed.capacity();
        if (bytes - syncedBytes > SYNC_BYTES) {
            var _ = sync();
        }
        return packed.capacity();
    }

    /** Makes what it has so far durable, and describes that. */
    Manifest.File sync() {
        if (syncedBytes < bytes) {
            writer.sync();
            syncedBytes = bytes;
        }
        return new Manifest.File(name, bytes, digest.hex());
    }

    /** False once someone has moved, deleted, replaced or shortened it, which no write would show. */
    boolean inPlace() {
        return writer.inPlace(bytes);
    }

    void close() {
        writer.close();
    }
}
