package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * An agent's latest hops, oldest first. They stay encoded as a list of them would be, or they would be most of the
 * objects that it has.
 *
 * <pre>trail = count, (micros, host, incarnation, cause)*</pre>
 */
@CodedBy(Trail.Coder.class)
public final class Trail extends AbstractList<AgentInfo.Hop> {
    static final Trail EMPTY = new Trail(new byte[0], 0);

    private static final int LENGTH = 8;
    private static final int USUAL_HOP_BYTES = 64;
    private static final Codec<AgentInfo.Hop> HOPS = Codec.of(AgentInfo.Hop.class);

    private static final List<Arrival.Cause> CAUSES = List.of(Arrival.Cause.values());

    private final byte[] hops;
    private final int size;

    private Trail(byte[] hops, int size) {
        this.hops = hops;
        this.size = size;
    }

    /** This trail with one more hop, and without its oldest if it is full. */
    Trail with(AgentInfo.Hop hop) {
        int dropped = Math.max(0, size + 1 - LENGTH);
        int from = skip(new In(hops), dropped).position();
        Out out = new Out(hops.length + USUAL_HOP_BYTES);
        out.writeRaw(hops, from, hops.length - from);
        HOPS.write(out, hop);
        return new Trail(out.toBytes(), size + 1 - dropped);
    }

    private static In skip(In in, int count) {
        for (int left = count; left > 0; left--) {
            in.readLong();
            in.skipBytes();
            in.readLong();
            in.readInt();
        }
        return in;
    }

    /** That of its newest hop, without decoding it, or 0. */
    long lastIncarnation() {
        if (size == 0) {
            return 0;
        }
        In last = skip(new In(hops), size - 1);
        last.readLong();
        last.skipBytes();
        return last.readLong();
    }

    /** Likewise. */
    Arrival.Cause lastCause() {
        In last = skip(new In(hops), Objects.checkIndex(size - 1, size));
        last.readLong();
        last.skipBytes();
        last.readLong();
        return CAUSES.get(last.readInt());
    }

    @Override
    public AgentInfo.Hop get(int index) {
        return HOPS.read(skip(new In(hops), Objects.checkIndex(index, size)));
    }

    @Override
    public int size() {
        return size;
    }

    int bytes() {
        return hops.length;
    }

    /** Copies what it reads. */
    public static final class Coder extends Codec<Trail> {
        @Override
        public void write(Out out, Trail trail) {
            out.writeInt(trail.size);
            out.writeRaw(trail.hops, 0, trail.hops.length);
        }

        @Override
        public Trail read(In in) {
            int size = in.readCount();
            int from = in.position();
            return new Trail(Arrays.copyOfRange(in.array(), from, skip(in, size).position()), size);
        }
    }
}
