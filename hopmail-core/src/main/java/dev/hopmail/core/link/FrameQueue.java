package dev.hopmail.core.link;

import static dev.hopmail.core.link.Wire.HEADER_BYTES;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Frame.Priority;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The frames that wait for a link, in one lane for each {@link Priority}, and the order in which they leave. A frame
 * that must not pass a bulk frame is held aside until that one is {@linkplain #confirm confirmed}, so it holds up no other.
 */
public final class FrameQueue {
    /** Takes whole records, as {@link Wire} lays them out. The array is valid only during the call. */
    public interface Sink {
        void accept(Priority lane, byte[] bytes, int offset, int length);
    }

    // Room for headers, so that a circuit's fragment is not cut again by its trunk.
    private static final int SLACK_BYTES = 128;

    private record Held(byte[] frame, long key, boolean bulk) {}

    /** A key with bulk frames that are not yet confirmed. */
    private static final class BusyKey {
        final long key;
        final ArrayDeque<Held> held = new ArrayDeque<>(1);
        int unconfirmed;

        BusyKey(long key) {
            this.key = key;
        }

        /** Bulk frames keep their order by sharing a lane. */
        boolean admits(boolean bulk) {
            return bulk || unconfirmed == 0;
        }
    }

    private static final class BulkFrame {
        final BusyKey key;
        final long afterOrdinary;
        int unsentBytes;
        long end;

        BulkFrame(BusyKey key, long afterOrdinary, int bytes) {
            this.key = key;
            this.afterOrdinary = afterOrdinary;
            this.unsentBytes = bytes;
        }
    }

    private final int fragmentBytes;
    private final ByteQueue control = new ByteQueue();
    private final ByteQueue ordinary = new ByteQueue();
    private final ByteQueue bulk = new ByteQueue();
    private final ArrayDeque<BulkFrame> unsent = new ArrayDeque<>(1);
    private final ArrayDeque<BulkFrame> unconfirmed = new ArrayDeque<>(1);
    private final ArrayDeque<Held> atBarrier = new ArrayDeque<>(1);
    private final Map<Long, BusyKey> busyKeys = new HashMap<>();
    private final long[] taken = new long[Priority.values().length];
    private long heldBytes;
    private long ordinaryAheadOfBulk;

    public FrameQueue(int fragmentBytes) {
        this.fragmentBytes = fragmentBytes;
    }

    public int add(Frame frame) {
        return add(frame, Codec.FORMAT);
    }

    /** Returns the frame's encoded length. Only an answer may have more than that level holds, which it then loses. */
    public int add(Frame frame, int level) {
        Priority priority = frame.priority();
        if (priority == Priority.BULK && !mustWait(frame.orderKey(), true)) {
            int from = beginBulk();
            write(bulk.tail(), frame, level);
            return endBulk(from, frame.orderKey());
        }
        Out out = (priority == Priority.CONTROL ? control : ordinary).tail();
        int at = out.size();
        int from = at + HEADER_BYTES;
        out.resize(from);
        write(out, frame, level);
        int length = out.size() - from;
        boolean isBulk = priority == Priority.BULK || (length > fragmentBytes && length > mostSmallBytes(frame));
        if (!isBulk && (priority == Priority.CONTROL || busyKeys.isEmpty() || !mustWait(frame.orderKey(), false))) {
            Wire.putHeader(out.array(), at, length);
            return length;
        }
        out.resize(at);
        long key = frame.orderKey();
        if (mustWait(key, isBulk)) {
            heldBytes += length;
            Held held = new Held(Arrays.copyOfRange(out.array(), from, from + length), key, isBulk);
            (!atBarrier.isEmpty() || barred(key) ? atBarrier : busy(key).held).add(held);
        } else {
            addBulk(out.array(), from, length, key);
        }
        ordinary.shed();
        return length;
    }

    private static void write(Out out, Frame frame, int level) {
        int start = out.size();
        int needed = Labelled.write(Wire.FRAMES, out, frame, level);
        if (needed > level) {
            makeDo(out, start, frame, needed, level);
        }
    }

    /** An answer that has no older form says only that, with the one problem which leaves open whether the call acted. */
    private static void makeDo(Out out, int start, Frame frame, int needed, int level) {
        if (!(frame instanceof CallFrame.Return answer)) {
            throw new IllegalStateException("broken invariant: "
                    + frame.getClass().getSimpleName() + " of level " + needed + " is sent at " + level);
        } else if (out.spoiled()) {
            out.resize(start);
            String why =
                    "the answer needs a client and a cluster of level " + needed + ", and one of them has " + level;
            write(out, CallFrame.Return.of(answer.id(), new ServerAnswer.Refused(Problem.TIMEOUT, why)), level);
        }
    }

    private int mostSmallBytes(Frame frame) {
        int most = frame.priority() == Priority.CONTROL ? Frame.FRAGMENT_BYTES : fragmentBytes;
        return frame instanceof TrunkFrame.Carriage ? most + SLACK_BYTES : most;
    }

    private boolean mustWait(long key, boolean isBulk) {
        return !atBarrier.isEmpty() || barred(key) || behindItsKey(key, isBulk);
    }

    private boolean barred(long key) {
        return key == Frame.EVERY_KEY ? !busyKeys.isEmpty() : busyKeys.containsKey(Frame.EVERY_KEY);
    }

    private boolean behindItsKey(long key, boolean isBulk) {
        BusyKey busy = busyKeys.get(key);
        return busy != null && !(busy.held.isEmpty() && busy.admits(isBulk));
    }

    private BusyKey busy(long key) {
        return busyKeys.computeIfAbsent(key, BusyKey::new);
    }

    private void addBulk(byte[] bytes, int from, int length, long key) {
        int begun = beginBulk();
        bulk.tail().writeRaw(bytes, from, length);
        endBulk(begun, key);
    }

    /**
     * Leaves room for the frame's length, and before that for the first fragment's header. Each later header overwrites bytes
     * that have gone. Gives the lane's size after that.
     */
    private int beginBulk() {
        Out out = bulk.tail();
        out.resize(out.size() + HEADER_BYTES + Integer.BYTES);
        return bulk.size();
    }

    /** Gives the length of the frame that has been written since. */
    private int endBulk(int begun, long key) {
        int length = bulk.size() - begun;
        Wire.putLength(bulk.array(), bulk.start() + begun - Integer.BYTES, length);
        BusyKey busy = busy(key);
        busy.unconfirmed++;
        unsent.add(new BulkFrame(busy, taken(Priority.ORDINARY) + ordinary.size(), Integer.BYTES + length));
        return length;
    }

    private void release(Held held) {
        heldBytes -= held.frame.length;
        if (held.bulk) {
            addBulk(held.frame, 0, held.frame.length, held.key);
        } else {
            addHeader(ordinary, held.frame.length).writeRaw(held.frame, 0, held.frame.length);
        }
    }

    private static Out addHeader(ByteQueue lane, int header) {
        Out out = lane.tail();
        out.resize(out.size() + HEADER_BYTES);
        Wire.putHeader(out.array(), out.size() - HEADER_BYTES, header);
        return out;
    }

    /** Adds a record that the peer's node never sees. */
    public void addHeartbeat() {
        addHeader(control, 0);
    }

    /** Adds a {@link LinkLevel.Reached}. */
    void addLevel(int level) {
        Out out = addHeader(control, 2);
        out.writeByte(Labelled.MARK);
        out.writeByte(level);
    }

    void addReceipt() {
        addHeader(control, Wire.FRAGMENT_FLAG);
    }

    /** For one ordered stream, on which nothing can pass what has been taken. False if nothing waits. */
    public boolean take(Sink sink) {
        boolean any = take(sink, true, true);
        confirm(taken(Priority.BULK));
        return any;
    }

    /** Hands over about a fragment's worth from the lane whose turn it is. False if none of those allowed has any. */
    boolean take(Sink sink, boolean ordinaryAllowed, boolean bulkAllowed) {
        boolean ordinaryReady = ordinaryAllowed && ordinary.size() > 0;
        boolean bulkReady =
                bulkAllowed && !unsent.isEmpty() && unsent.element().afterOrdinary <= taken(Priority.ORDINARY);
        if (control.size() > 0) {
            takeRecords(control, Priority.CONTROL, sink);
        } else if (bulkReady && (!ordinaryReady || ordinaryAheadOfBulk >= fragmentBytes)) {
            ordinaryAheadOfBulk = 0;
            takeFragment(sink);
        } else if (ordinaryReady) {
            int bytes = takeRecords(ordinary, Priority.ORDINARY, sink);
            ordinaryAheadOfBulk += bulkReady ? bytes : 0;
        } else {
            return false;
        }
        return true;
    }

    private int takeRecords(ByteQueue lane, Priority priority, Sink sink) {
        int length = lane.size();
        if (length > fragmentBytes) {
            length = recordBytes(lane, 0);
            while (length < lane.size() && length + recordBytes(lane, length) <= fragmentBytes) {
                length += recordBytes(lane, length);
            }
        }
        taken[priority.ordinal()] += length;
        sink.accept(priority, lane.array(), lane.start(), length);
        lane.skip(length);
        return length;
    }

    private static int recordBytes(ByteQueue lane, int offset) {
        return HEADER_BYTES + (Wire.header(lane.array(), lane.start() + offset) & ~Wire.FRAGMENT_FLAG);
    }

    private void takeFragment(Sink sink) {
        BulkFrame frame = unsent.element();
        int length = frame.unsentBytes <= fragmentBytes + SLACK_BYTES ? frame.unsentBytes : fragmentBytes;
        Wire.putHeader(bulk.array(), bulk.start(), Wire.FRAGMENT_FLAG | length);
        taken[Priority.BULK.ordinal()] += HEADER_BYTES + length;
        sink.accept(Priority.BULK, bulk.array(), bulk.start(), HEADER_BYTES + length);
        frame.unsentBytes -= length;
        if (frame.unsentBytes > 0) {
            bulk.skip(length);
        } else {
            bulk.skip(HEADER_BYTES + length);
            bulk.shed();
            frame.end = taken(Priority.BULK);
            unconfirmed.add(unsent.remove());
        }
    }

    /** Says that nothing can pass that many of the bulk lane's bytes any more. */
    void confirm(long bulkBytes) {
        while (!unconfirmed.isEmpty() && unconfirmed.element().end <= bulkBytes) {
            BusyKey busy = unconfirmed.remove().key;
            busy.unconfirmed--;
            while (!busy.held.isEmpty() && busy.admits(busy.held.element().bulk)) {
                release(busy.held.remove());
            }
            if (busy.unconfirmed == 0) {
                busyKeys.remove(busy.key);
            }
            while (!atBarrier.isEmpty() && !barred(atBarrier.element().key)) {
                Held next = atBarrier.remove();
                if (behindItsKey(next.key, next.bulk)) {
                    busy(next.key).held.add(next);
                } else {
                    release(next);
                }
            }
        }
    }

    /** How many bytes have left that lane. */
    long taken(Priority lane) {
        return taken[lane.ordinal()];
    }

    public long bytes() {
        return heldBytes + control.size() + ordinary.size() + bulk.size();
    }

    void trim() {
        control.trim();
        ordinary.trim();
        bulk.trim();
    }
}
