package dev.hopmail.core.node;

import dev.hopmail.core.codec.In;

/**
 * A frame that its node {@linkplain Node#readsInPlace reads in place}. It is valid only until {@link Node#receive} returns,
 * and has not been checked: a {@code MalformedException} from that call ends the link.
 */
public final class FrameBytes implements Frame {
    private final In in = new In(new byte[0]);

    public FrameBytes at(byte[] bytes, int from, int length) {
        in.reset(bytes, from, length);
        return this;
    }

    public int tag() {
        return in.array()[in.position()] & 0xFF;
    }

    /** The whole frame, from its tag on. */
    public In in() {
        return in;
    }
}
