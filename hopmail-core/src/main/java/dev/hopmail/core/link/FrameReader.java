package dev.hopmail.core.link;

import static dev.hopmail.core.link.Wire.HEADER_BYTES;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.uplink.HostFrame;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a link's bytes back into frames. Its buffers grow with what has arrived, never with what a length announces.
 * Whatever is wrong with the bytes comes out as a {@link MalformedException}.
 */
public final class FrameReader {
    /** The first bytes of an HTTP answer, read as a length. */
    private static final int HTTP = 0x48545450;

    private static final byte[] NO_BYTES = {};
    /** For the objects, records and tasks that even the smallest frame can lead to. */
    private static final int FRAME_WEIGHT = 256;

    private static final int OFFER =
            HostFrame.Offer.class.getAnnotation(Tag.class).value();

    private final ByteQueue records = new ByteQueue();
    private final ByteQueue fragments = new ByteQueue();
    private final In lent = new In(NO_BYTES);
    private final In in = new In(NO_BYTES);
    private final FrameBytes undecoded = new FrameBytes(this::continueBlock);
    private final IntPredicate inPlace;
    private final IntSupplier level;
    private final IntSupplier mostItems;
    private int lastBytes;
    private long weight;
    private boolean sawFragment;
    private boolean sawReceipt;

    public FrameReader() {
        this(_ -> false, () -> Codec.FORMAT, () -> Integer.MAX_VALUE);
    }

    /** Gives the frames whose tags pass as {@link FrameBytes}, and takes none above that level or with more items. */
    FrameReader(IntPredicate inPlace, IntSupplier level, IntSupplier mostItems) {
        this.mostItems = mostItems;
        this.level = level;
        this.inPlace = inPlace;
    }

    public void append(byte[] bytes) {
        append(bytes, 0, bytes.length);
    }

    public void append(byte[] bytes, int from, int length) {
        records.tail().writeRaw(bytes, from, length);
    }

    /** As {@link #append}, but it may read them where they are, until {@link #keepRest}. */
    public void lend(byte[] bytes, int from, int length) {
        if (records.size() > 0) {
            append(bytes, from, length);
        } else {
            lent.reset(bytes, from, length);
        }
    }

    /** Copies what it has not read of the bytes that were lent. */
    public void keepRest() {
        if (lent.hasMore()) {
            append(lent.array(), lent.position(), lent.remaining());
            lent.seek(lent.position() + lent.remaining());
        }
    }

    /** What comes before the records: one value behind a length of 32 bits. Null if it is not all here yet. */
    public <T> @Nullable T greeting(Codec<T> codec, int mostBytes) {
        int length = takeWithLength(records, mostBytes);
        return length < 0 ? null : decode(codec, records.array(), records.start() - length, length, Codec.FIRST_LEVEL);
    }

    /** Null if no whole frame is here. One that is too large is refused by its first fragment. */
    public @Nullable Frame next(int mostBytes) {
        if (fragments.shed()) {
            forgetLastFrame();
        }
        while (true) {
            boolean borrowed = lent.hasMore();
            byte[] bytes = borrowed ? lent.array() : records.array();
            int from = HEADER_BYTES + (borrowed ? lent.position() : records.start());
            int available = (borrowed ? lent.remaining() : records.size()) - HEADER_BYTES;
            int header = available < 0 ? 0 : Wire.header(bytes, from - HEADER_BYTES);
            int length = header & ~Wire.FRAGMENT_FLAG;
            if (available < length) {
                return null;
            }
            passRecord(borrowed, length);
            if (header == Wire.FRAGMENT_FLAG) {
                sawReceipt = true;
            } else if (header != length) {
                fragments.tail().writeRaw(bytes, from, length);
                int whole = takeWithLength(fragments, mostBytes);
                sawFragment = whole < 0;
                if (whole >= 0 && fragments.size() > 0) {
                    throw new MalformedException("a fragment goes on past its frame");
                } else if (whole >= 0) {
                    return frame(fragments.array(), fragments.start() - whole, whole);
                }
            } else if (length > 0) {
                return frame(bytes, from, length);
            }
        }
    }

    private boolean continueBlock(int tag) {
        boolean borrowed = lent.hasMore();
        byte[] bytes = borrowed ? lent.array() : records.array();
        int from = HEADER_BYTES + (borrowed ? lent.position() : records.start());
        int available = (borrowed ? lent.remaining() : records.size()) - HEADER_BYTES;
        int length = available <= 0 ? 0 : Wire.header(bytes, from - HEADER_BYTES);
        if (length == 0 || length >= Wire.FRAGMENT_FLAG || length > available || (bytes[from] & 0xFF) != tag) {
            return false;
        }
        passRecord(borrowed, length);
        weight += FRAME_WEIGHT + length;
        undecoded.at(bytes, from, length).in().useFormat(Codec.FIRST_LEVEL);
        return true;
    }

    private void passRecord(boolean borrowed, int length) {
        if (borrowed) {
            lent.seek(lent.position() + HEADER_BYTES + length);
        } else {
            records.skip(HEADER_BYTES + length);
        }
    }

    private Frame frame(byte[] bytes, int from, int length) {
        lastBytes = length;
        weight += FRAME_WEIGHT + length;
        return length > 0 && (bytes[from] & 0xFF) == Labelled.MARK
                ? labelled(new In(bytes, from + 1, length - 1))
                : frame(bytes, from, length, Codec.FIRST_LEVEL);
    }

    private Frame frame(byte[] bytes, int from, int length, int format) {
        if (length > 0 && inPlace.test(bytes[from] & 0xFF)) {
            undecoded.in().useFormat(format);
            return undecoded.at(bytes, from, length);
        }
        // An offer has two numbers for each agent. Few attachments are short, so a number takes two bytes on average.
        boolean offer = length > 0 && bytes[from] == OFFER;
        in.limitItems((long) mostItems.getAsInt() + (offer ? length / 2 : 0));
        weight += offer ? (long) Long.BYTES * (length / 2) : 0;
        return decode(Wire.FRAMES, bytes, from, length, format);
    }

    private Frame labelled(In rest) {
        int format = rest.readByte();
        if (format < Codec.FIRST_LEVEL) {
            throw new MalformedException("there is no level " + format);
        } else if (!rest.hasMore()) {
            return new LinkLevel.Reached(format);
        } else if (format <= level.getAsInt()) {
            return frame(rest.array(), rest.position(), rest.remaining(), format);
        } else if (rest.readByte()
                == CallFrame.Call.class.getAnnotation(Tag.class).value()) {
            return new LinkLevel.EarlyCall(rest.readLong(), format);
        }
        throw new MalformedException("it is of level " + format + ", and the cluster is at " + level.getAsInt());
    }

    /** Passes over a length and that many bytes. Gives the length, or -1 if they are not all here yet. */
    private static int takeWithLength(ByteQueue queue, int mostBytes) {
        if (queue.size() < Integer.BYTES) {
            return -1;
        }
        int length = Wire.length(queue.array(), queue.start());
        if (length < 0 || length > mostBytes) {
            throw new MalformedException(
                    length == HTTP
                            ? "it speaks HTTP, so this is an HTTPS port; a server's own port is usually one lower"
                            : "a frame of " + Integer.toUnsignedString(length) + " bytes is over the limit of "
                                    + mostBytes);
        }
        if (queue.size() - Integer.BYTES < length) {
            return -1;
        }
        queue.skip(Integer.BYTES + length);
        return length;
    }

    private <T> T decode(Codec<T> codec, byte[] bytes, int from, int length, int format) {
        in.reset(bytes, from, length);
        in.useFormat(format);
        T value;
        try {
            value = codec.read(in);
        } catch (IllegalArgumentException | StackOverflowError e) {
            // A record's constructor refused its values, or the nesting has no end.
            throw new MalformedException(e.toString());
        }
        if (in.hasMore()) {
            throw new MalformedException(
                    "bytes are left over after " + value.getClass().getSimpleName());
        }
        return value;
    }

    /** The encoded length of the last frame. */
    int lastBytes() {
        return lastBytes;
    }

    /** As {@link dev.hopmail.core.node.Link#takeReadWeight}. */
    long takeWeight() {
        long taken = weight;
        weight = 0;
        return taken;
    }

    /** Whether an unfinished frame has grown since the last call. */
    boolean takeProgress() {
        boolean saw = sawFragment;
        sawFragment = false;
        return saw;
    }

    /** Whether the peer has said, since the last call, that it is getting fragments. */
    boolean takeReceipt() {
        boolean saw = sawReceipt;
        sawReceipt = false;
        return saw;
    }

    /** What it has allocated for frames that come in fragments. */
    public int bufferBytes() {
        return fragments.array().length;
    }

    /** Gives that back at once, unless a frame is unfinished. */
    public void dropIdleBuffer() {
        if (fragments.size() == 0) {
            fragments.shrink(0);
            forgetLastFrame();
        }
    }

    /** Gives back memory that has not been needed since the last call. */
    public void trim() {
        records.trim();
        fragments.trim();
        lent.reset(NO_BYTES, 0, 0);
        forgetLastFrame();
    }

    private void forgetLastFrame() {
        in.reset(NO_BYTES, 0, 0);
        undecoded.at(NO_BYTES, 0, 0);
    }
}
