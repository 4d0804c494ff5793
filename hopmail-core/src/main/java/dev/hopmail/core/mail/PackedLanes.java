package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Each lane's last number, in the bytes that a {@code Map<String, Long>} has. Nobody on a parcel's way needs the map.
 *
 * <pre>lanes = count, (sender, last)*</pre>
 */
@CodedBy(PackedLanes.Coder.class)
public record PackedLanes(Slice bytes) {
    public static PackedLanes of(Map<String, Long> last) {
        Out out = new Out(64);
        out.writeInt(last.size());
        last.forEach((sender, seq) -> {
            out.writeString(sender);
            out.writeLong(seq);
        });
        return new PackedLanes(Slice.of(out.toBytes()));
    }

    public void forEach(ObjLongConsumer<String> action) {
        In in = bytes.in();
        for (int left = in.readCount(); left > 0; left--) {
            action.accept(in.readString(), in.readLong());
        }
    }

    /** Borrows what it reads. */
    public static final class Coder extends Codec<PackedLanes> {
        @Override
        public void write(Out out, PackedLanes lanes) {
            out.writeRaw(lanes.bytes.array(), lanes.bytes.from(), lanes.bytes.length());
        }

        @Override
        public PackedLanes read(In in) {
            int from = in.position();
            for (int left = in.readCount(); left > 0; left--) {
                in.skipBytes();
                in.readLong();
            }
            return new PackedLanes(new Slice(in.array(), from, in.position() - from));
        }
    }
}
