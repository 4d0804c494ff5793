package dev.hopmail.runtime.disk;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The sound batches of one segment.
 *
 * @param records in order, without ordinary entries' data
 * @param end where the last sound batch ends
 * @param holeEnd where the last unsound stretch ends that lies before a sound batch, or 0. One write is under way at a time,
 *     so that is damage and not a torn tail.
 * @param torn whether the remains of a batch lie at the end
 * @param stopped whether a {@linkplain WalBatch stop} lies there
 * @param unreadable whether some block could not be read. Even past the end, it may have held a batch.
 */
record SegmentScan(
        Segment segment,
        List<Found> records,
        long end,
        long holeEnd,
        boolean torn,
        boolean stopped,
        boolean unreadable) {
    /** {@code checksum} is that of the record's data. */
    record Found(WalRecord record, WalPosition place, int checksum) {}

    static SegmentScan of(Segment segment, Disk.Contents contents) {
        MemorySegment file = contents.bytes();
        List<Found> records = new ArrayList<>();
        long end = 0;
        long holeEnd = 0;
        for (long offset = 0; offset + WalBatch.HEADER_BYTES <= file.byteSize(); ) {
            ByteBuffer header = file.asSlice(offset, WalBatch.HEADER_BYTES).asByteBuffer();
            int length = WalBatch.length(header, segment.salt(), offset);
            if (length > 0
                    && offset + length <= file.byteSize()
                    && readBatch(segment, file.asSlice(offset, length).asByteBuffer(), offset, records)) {
                holeEnd = offset == end ? holeEnd : offset;
                end = Disk.wholeBlocks(offset + length);
                offset = end;
            } else {
                offset += Disk.BLOCK_BYTES;
            }
        }
        boolean stopped = end + WalBatch.HEADER_BYTES <= file.byteSize()
                && WalBatch.isStop(file.asSlice(end, WalBatch.HEADER_BYTES).asByteBuffer(), segment.salt(), end);
        return new SegmentScan(
                segment,
                records,
                end,
                holeEnd,
                beginsBatch(segment, file, end),
                stopped,
                contents.unreadableBlocks() > 0);
    }

    /** Whether a header or a first record there has this segment's salt, which nothing that the file held before has. */
    private static boolean beginsBatch(Segment segment, MemorySegment file, long offset) {
        if (offset + WalBatch.HEADER_BYTES > file.byteSize()) {
            return false;
        }
        ByteBuffer rest = file.asSlice(offset, Math.min(file.byteSize() - offset, 1 << 30))
                .asByteBuffer();
        return WalBatch.length(rest, segment.salt(), offset) > 0
                || WalRecord.soundLength(rest.position(WalBatch.HEADER_BYTES), segment.salt()) > 0;
    }

    private static boolean readBatch(Segment segment, ByteBuffer batch, long offset, List<Found> records) {
        int before = records.size();
        try {
            for (batch.position(WalBatch.HEADER_BYTES); batch.hasRemaining(); ) {
                int start = batch.position();
                WalRecord record = WalRecord.read(batch, segment.salt(), true);
                int length = batch.position() - start;
                int checksum =
                        WalRecord.checksum(batch, start + WalRecord.HEADER_BYTES, length - WalRecord.HEADER_BYTES);
                records.add(new Found(record, new WalPosition(segment.number(), offset + start, length), checksum));
            }
            return true;
        } catch (DamageException e) {
            records.subList(before, records.size()).clear();
            return false;
        }
    }

    /** Where this segment says that the one before it ends, or -1 if its opening is lost. */
    long previousEnd() {
        WalRecord first = records.getFirst().record();
        return first.kind() == WalRecord.Kind.OPENING ? first.other() : -1;
    }
}
