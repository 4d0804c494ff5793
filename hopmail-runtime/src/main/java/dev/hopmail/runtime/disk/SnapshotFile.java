package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads a snapshot's file.
 *
 * <pre>
 * magic:4 "HSNP"  version:4  salt:4  frame (the encoded Snapshot)  frame (a chunk) ...  end  zeros
 * frame = length:4  checksum:4  bytes
 * end   = -1:4      checksum:4
 * </pre>
 *
 * A checksum is the CRC-32C of the frame's offset (8 bytes), its length and its bytes, XOR the salt. The file may
 * have held another snapshot before, whose frames the salt rules out.
 */
final class SnapshotFile implements AutoCloseable {
    static final int MAGIC = 0x48534E50;
    static final int END = -1;
    static final int HEADER_BYTES = 8;

    private final Disk disk;
    private final Path file;
    private final FileChannel channel;
    private final long size;
    private int salt;
    private long position;
    private ByteBuffer window = ByteBuffer.allocate(0);

    SnapshotFile(Disk disk, Path file) throws IOException {
        this.disk = disk;
        this.file = file;
        this.channel = disk.open(file, StandardOpenOption.READ);
        this.size = channel.size();
    }

    static int checksum(long offset, int length, byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(12).putLong(offset).putInt(length).flip());
        crc.update(bytes);
        return (int) crc.getValue();
    }

    long size() {
        return size;
    }

    /** Must be read first. */
    Snapshot description() throws IOException {
        ByteBuffer header = take(HEADER_BYTES + Integer.BYTES, Disk.BLOCK_BYTES);
        salt = header.getInt(HEADER_BYTES);
        List<byte[]> frames = new ArrayList<>();
        if (header.getInt() != MAGIC || header.getInt() != DataFolder.VERSION || !frame(frames, 0)) {
            throw damaged();
        }
        try {
            return Snapshot.STORED.decode(frames.getFirst());
        } catch (MalformedException e) {
            throw damaged();
        }
    }

    Piece piece(long from, int maxBytes) throws IOException {
        if (from != 0) {
            position = from;
            window.limit(0);
        }
        List<byte[]> chunks = new ArrayList<>();
        for (long limit = position + maxBytes; position < limit; ) {
            if (!frame(chunks, (int) (limit - position))) {
                return new Piece(chunks, Piece.END);
            }
        }
        return new Piece(chunks, position);
    }

    private boolean frame(List<byte[]> into, int readAhead) throws IOException {
        long offset = position;
        ByteBuffer header = take(HEADER_BYTES, readAhead);
        int length = header.getInt();
        ByteBuffer body = take(length == END ? 0 : length, 0);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        if (header.getInt() != (checksum(offset, length, bytes) ^ salt)) {
            throw damaged();
        }
        return length != END && into.add(bytes);
    }

    private ByteBuffer take(int bytes, int readAhead) throws IOException {
        if (bytes < 0 || bytes > size - position) {
            throw damaged();
        }
        if (window.remaining() < bytes) {
            window = disk.readBlocks(
                    file, channel, position, (int) Math.min(size - position, Math.max(bytes, readAhead)));
        }
        ByteBuffer taken = window.slice(window.position(), bytes);
        window.position(window.position() + bytes);
        position += bytes;
        return taken;
    }

    private DamageException damaged() {
        return new DamageException(file + " is damaged near byte " + position);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
