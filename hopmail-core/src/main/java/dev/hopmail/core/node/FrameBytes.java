package dev.hopmail.core.node;

import dev.hopmail.core.codec.In;
import java.util.function.IntPredicate;

/**
 * A block of frames with one tag, which their node {@linkplain Node#readsInPlace reads in place}. It is valid only until
 * {@link Node#receive} returns, and has not been checked: a {@code MalformedException} from that call ends the link.
 */
public final class FrameBytes implements Frame {
    private final In in = new In(new byte[0]);
    private final IntPredicate advance;
    private int tag;

    /** For blocks of one frame. */
    public FrameBytes() {
        this(_ -> false);
    }

    /** {@code advance} puts it {@link #at} its link's next frame if that has the given tag, and says whether it did. */
    public FrameBytes(IntPredicate advance) {
        this.advance = advance;
    }

    public FrameBytes at(byte[] bytes, int from, int length) {
        in.reset(bytes, from, length);
        tag = length == 0 ? 0 : bytes[from] & 0xFF;
        return this;
    }

    public int tag() {
        return tag;
    }

    /** Goes on to the block's next frame, if there is one. Those that the node does not go on to begin another block. */
    public boolean next() {
        return advance.test(tag);
    }

    /** The present frame, from its tag on. */
    public In in() {
        return in;
    }
}
