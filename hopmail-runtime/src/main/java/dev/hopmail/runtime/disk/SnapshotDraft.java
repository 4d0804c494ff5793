package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/** Writes what {@link SnapshotFile} reads, in small direct writes: a sync of the log never queues behind much of it. */
final class SnapshotDraft implements AutoCloseable {
    private static final int BUFFER_BYTES = 512 << 10;

    private final Disk disk;
    private final FileChannel channel;
    private final ByteBuffer buffer;
    private final Queue<ByteBuffer> idleBuffers;
    private final int salt = ThreadLocalRandom.current().nextInt();
    private long flushed;

    SnapshotDraft(Disk disk, Path file, Queue<ByteBuffer> idleBuffers) throws IOException {
        this.disk = disk;
        this.channel = disk.create(file);
        this.idleBuffers = idleBuffers;
        this.buffer = idleBuffers.isEmpty()
                ? Disk.alignedBuffer(BUFFER_BYTES)
                : idleBuffers.remove().clear();
    }

    void begin(Snapshot snapshot) throws IOException {
        buffer.putInt(SnapshotFile.MAGIC).putInt(DataFolder.VERSION).putInt(salt);
        add(Snapshot.STORED.encode(snapshot));
    }

    long bytes() {
        return flushed + buffer.position();
    }

    void add(byte[] chunk) throws IOException {
        frame(chunk.length, chunk);
    }

    void finish() throws IOException {
        frame(SnapshotFile.END, new byte[0]);
        Disk.pad(buffer);
        flush();
        // The file may have held a far larger snapshot.
        channel.truncate(2 * flushed);
        disk.sync(channel);
    }

    private void frame(int length, byte[] bytes) throws IOException {
        put(ByteBuffer.allocate(SnapshotFile.HEADER_BYTES)
                .putInt(length)
                .putInt(SnapshotFile.checksum(bytes(), length, bytes) ^ salt)
                .array());
        put(bytes);
    }

    private void put(byte[] bytes) throws IOException {
        for (int done = 0; done < bytes.length; ) {
            int step = Math.min(bytes.length - done, buffer.remaining());
            buffer.put(bytes, done, step);
            done += step;
            if (!buffer.hasRemaining()) {
                flush();
            }
        }
    }

    private void flush() throws IOException {
        disk.write(channel, buffer.flip(), flushed);
        flushed += buffer.limit();
        buffer.clear();
    }

    @Override
    public void close() throws IOException {
        if (channel.isOpen()) {
            idleBuffers.add(buffer);
            channel.close();
        }
    }
}
