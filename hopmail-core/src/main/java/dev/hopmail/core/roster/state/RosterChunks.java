package dev.hopmail.core.roster.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;

/**
 * A chunk of the roster's snapshot, which holds one record.
 *
 * <pre>chunk = 0, format version (1 byte), record</pre>
 *
 * <p>Before format 5 a chunk was the record alone, whose tag is never 0.
 */
public final class RosterChunks {
    private static final Codec<RosterRecord> CODEC = Codec.of(RosterRecord.class);
    private static final int LAST_UNNAMED_FORMAT = 4;

    private RosterChunks() {}

    public static byte[] encode(RosterRecord record) {
        Out out = new Out(256);
        out.writeByte(0);
        CODEC.writeLowest(out, record, Codec.FORMAT, Out::writeByte);
        return out.toBytes();
    }

    public static RosterRecord decode(byte[] chunk) {
        In in = new In(chunk);
        if (in.readByte() != 0) {
            return CODEC.decode(Slice.of(chunk), LAST_UNNAMED_FORMAT);
        }
        in.readFormat();
        return CODEC.read(in);
    }
}
