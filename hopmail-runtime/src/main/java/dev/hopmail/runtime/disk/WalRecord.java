package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogPosition;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * One record of the write-ahead log. All numbers are big-endian.
 *
 * <pre>
 * checksum:4  length:4  kind:1  group:4  index:8  term:8  other:8  data
 * </pre>
 *
 * The length is the whole record's. The checksum is the CRC-32C of all that follows it, XOR the segment's salt, so that
 * what a recycled file held before is never taken for a record.
 */
record WalRecord(Kind kind, int group, long index, long term, long other, Slice data) {
    /** The ordinals are part of the format. */
    enum Kind {
        /** Starts a segment. {@code other} is where the previous one ends; the data lists the groups that exist. */
        OPENING,
        /** {@code other} is the boot voted for; the data is the rest of a {@link Statement}. */
        BALLOT,
        /** {@code other} is the previous entry's term. */
        ENTRY,
        /** As {@link #ENTRY}. */
        ROLL,
        /** The group has left this server. */
        DROP
    }

    static final int HEADER_BYTES = 37;
    private static final int CHECKSUM_BYTES = 4;
    private static final Kind[] KINDS = Kind.values();

    static WalRecord of(int group, long index, long previousTerm, LogEntry entry) {
        return new WalRecord(
                entry.roll() ? Kind.ROLL : Kind.ENTRY, group, index, entry.term(), previousTerm, entry.data());
    }

    static WalRecord drop(int group) {
        return new WalRecord(Kind.DROP, group, 0, 0, 0, Slice.EMPTY);
    }

    static WalRecord opening(long previousEnd, Set<Integer> groups) {
        ByteBuffer data = ByteBuffer.allocate(groups.size() * Integer.BYTES);
        groups.forEach(data::putInt);
        return new WalRecord(Kind.OPENING, 0, 0, 0, previousEnd, Slice.of(data.array()));
    }

    Set<Integer> groups() {
        Set<Integer> groups = new HashSet<>();
        for (ByteBuffer in = ByteBuffer.wrap(data.toBytes()); in.remaining() >= Integer.BYTES; ) {
            groups.add(in.getInt());
        }
        return groups;
    }

    Ballot ballot() {
        return new Ballot(term, other);
    }

    LogPosition position() {
        return new LogPosition(index, term);
    }

    LogEntry entry() {
        return new LogEntry(term, kind == Kind.ROLL, data);
    }

    int bytes() {
        return HEADER_BYTES + data.length();
    }

    void write(ByteBuffer out, int salt) {
        int start = out.position();
        out.putInt(0).putInt(bytes()).put((byte) kind.ordinal()).putInt(group);
        out.putLong(index).putLong(term).putLong(other).put(data.array(), data.from(), data.length());
        out.putInt(start, checksum(out, start + CHECKSUM_BYTES, bytes() - CHECKSUM_BYTES) ^ salt);
    }

    /** Reads the record at the buffer's position and moves past it, leaving out an ordinary entry's data if asked. */
    static WalRecord read(ByteBuffer in, int salt, boolean outline) throws DamageException {
        int start = in.position();
        int length = soundLength(in, salt);
        if (length == 0) {
            throw new DamageException("a record fails its checksum");
        }
        int ordinal = in.position(start + CHECKSUM_BYTES + Integer.BYTES).get() & 0xFF;
        if (ordinal >= KINDS.length) {
            throw new DamageException("a record is of unknown kind " + ordinal);
        }
        Kind kind = KINDS[ordinal];
        Slice data = outline && kind == Kind.ENTRY ? Slice.EMPTY : Slice.of(new byte[length - HEADER_BYTES]);
        WalRecord record = new WalRecord(kind, in.getInt(), in.getLong(), in.getLong(), in.getLong(), data);
        in.get(data.array()).position(start + length);
        return record;
    }

    /** That of the record at the buffer's position, or 0 if it fails its checksum. */
    static int soundLength(ByteBuffer in, int salt) {
        int start = in.position();
        int length = in.remaining() < HEADER_BYTES ? 0 : in.getInt(start + CHECKSUM_BYTES);
        boolean unsound = length < HEADER_BYTES
                || length > in.remaining()
                || (checksum(in, start + CHECKSUM_BYTES, length - CHECKSUM_BYTES) ^ salt) != in.getInt(start);
        return unsound ? 0 : length;
    }

    static int checksum(ByteBuffer buffer, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.slice(offset, length));
        return (int) crc.getValue();
    }
}
