package dev.hopmail.core.store;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;

/** A checked copy of a frame, whose parts are read where they lie. It holds one frame after another. */
public abstract class FrameCopy {
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final int USUAL_BYTES = 512;
    private static final int MOST_KEPT_BYTES = 4 << 10;

    private byte[] bytes = new byte[USUAL_BYTES];
    private int length;
    private int format;
    /** Where the frame starts in the array that is being parsed. */
    private int start;

    /** Throws {@link MalformedException} for all that decoding the frame would refuse. */
    public final void copy(FrameBytes frame) {
        In in = frame.in();
        start = in.position();
        length = in.remaining();
        format = in.format();
        if (length > bytes.length) {
            bytes = new byte[length + USUAL_BYTES];
        }
        System.arraycopy(in.array(), start, bytes, 0, length);
        in.readByte();
        try {
            parse(in);
        } catch (IllegalArgumentException | StackOverflowError e) {
            // A record's constructor refused its values, or the nesting has no end.
            throw new MalformedException(e.toString());
        }
        if (in.hasMore()) {
            throw new MalformedException("bytes are left over after a frame with tag " + (bytes[0] & 0xFF));
        }
    }

    /** The same for a frame that has been decoded already. */
    public final void copy(Frame frame) {
        byte[] encoded = FRAMES.encode(frame);
        copy(new FrameBytes().at(encoded, 0, encoded.length));
    }

    /** Reads all that follows the tag. */
    protected abstract void parse(In in);

    /** Where the parser is, as a place in the copy. */
    protected final int offset(In in) {
        return in.position() - start;
    }

    protected final void readName(In in, Name into) {
        int from = in.skipBytes() - start;
        into.set(bytes, from, offset(in));
    }

    protected final void write(Out out, int from, int end) {
        out.writeRaw(bytes, from, end - from);
    }

    /** Brings that byte into the cache. The result means nothing. */
    protected final long peekBytes(int at) {
        return at < bytes.length ? bytes[at] : 0;
    }

    protected final int length() {
        return length;
    }

    protected final Frame decodeFrame() {
        In in = new In(bytes, 0, length);
        in.useFormat(format);
        return FRAMES.read(in);
    }

    /** Whether a large frame has left it too big to keep for the next. */
    public final boolean oversized() {
        return bytes.length > MOST_KEPT_BYTES;
    }
}
