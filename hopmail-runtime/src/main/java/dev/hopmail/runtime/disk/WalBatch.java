package dev.hopmail.runtime.disk;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * What one sync writes: a header, records, and zeros to the end of a block. It counts whole or not at all.
 *
 * <pre>
 * magic:4 "HWAL"  version:4  length:4  checksum:4  records
 * </pre>
 *
 * The length includes the header and not the zeros. The checksum is the CRC-32C of the 12 bytes before it, XOR the
 * segment's salt, XOR the batch's block number.
 *
 * <p>The same write puts a stop in the next block: a header with no records, which the next batch overwrites. So a log that
 * ends without one has lost a write, even if nothing of that is left.
 */
final class WalBatch {
    static final int HEADER_BYTES = 16;
    static final int STOP_BYTES = Disk.BLOCK_BYTES;

    private static final int MAGIC = 0x4857414C;
    private static final int CHECKED_BYTES = 12;

    private WalBatch() {}

    /** Leaves the buffer ready to be written. */
    static void write(ByteBuffer out, List<WalRecord> records, int salt, long offset) {
        out.clear().position(HEADER_BYTES);
        for (WalRecord record : records) {
            record.write(out, salt);
        }
        putHeader(out, out.position(), salt, offset);
        Disk.pad(out);
        putHeader(out.slice(), HEADER_BYTES, salt, offset + out.position());
        Disk.pad(out.position(out.position() + HEADER_BYTES));
        out.flip();
    }

    private static void putHeader(ByteBuffer batch, int length, int salt, long offset) {
        batch.putInt(0, MAGIC).putInt(4, DataFolder.VERSION).putInt(8, length);
        batch.putInt(CHECKED_BYTES, checksum(batch, salt, offset));
    }

    static boolean isStop(ByteBuffer header, int salt, long offset) {
        ByteBuffer stop = ByteBuffer.allocate(HEADER_BYTES);
        putHeader(stop, HEADER_BYTES, salt, offset);
        return stop.equals(header);
    }

    /** The length of the batch with that header, or 0 if it is not the header of a batch at that place. */
    static int length(ByteBuffer header, int salt, long offset) {
        boolean valid = header.getInt(0) == MAGIC
                && header.getInt(4) == DataFolder.VERSION
                && header.getInt(8) > HEADER_BYTES
                && header.getInt(CHECKED_BYTES) == checksum(header, salt, offset);
        return valid ? header.getInt(8) : 0;
    }

    private static int checksum(ByteBuffer header, int salt, long offset) {
        return WalRecord.checksum(header, 0, CHECKED_BYTES) ^ salt ^ (int) (offset / Disk.BLOCK_BYTES);
    }
}
