package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.DiskMark;
import dev.hopmail.core.log.LogPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * All that a ballot's record says of its group. With it a start can tell whether the group has lost anything, whatever has
 * become of the files before it. Releases up to 0.5.0 write only the ballot, and pass over the rest.
 *
 * <pre>
 * mark:1  end's index:8  end's term:8  damage
 * </pre>
 *
 * @param end where the group's log ended
 * @param damage what was found, if the mark says damaged
 */
record Statement(Ballot ballot, LogPosition end, DiskMark mark, String damage) {
    static final Statement NONE = new Statement(Ballot.NONE, LogPosition.START, DiskMark.NONE, "");

    private static final int FIXED_BYTES = 1 + 2 * Long.BYTES;
    private static final DiskMark[] MARKS = DiskMark.values();

    /** Null for a bare ballot. */
    static @Nullable Statement in(WalRecord record) {
        if (record.data().length() < FIXED_BYTES) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(record.data().toBytes());
        DiskMark mark = MARKS[in.get()];
        LogPosition end = new LogPosition(in.getLong(), in.getLong());
        return new Statement(
                record.ballot(), end, mark, StandardCharsets.UTF_8.decode(in).toString());
    }

    WalRecord record(int group) {
        byte[] text = damage.getBytes(StandardCharsets.UTF_8);
        ByteBuffer data = ByteBuffer.allocate(FIXED_BYTES + text.length)
                .put((byte) mark.ordinal())
                .putLong(end.index())
                .putLong(end.term())
                .put(text);
        return new WalRecord(
                WalRecord.Kind.BALLOT, group, 0, ballot.term(), ballot.votedForBoot(), Slice.of(data.array()));
    }

    Statement endingWith(WalRecord entry) {
        return new Statement(ballot, entry.position(), mark, damage);
    }
}
