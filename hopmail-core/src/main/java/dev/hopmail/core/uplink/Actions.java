package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a turn did. Its host encodes the actions as they are made. A depot keeps them as they were encoded, from its uplink through its log
 * to its state, and reads them with an {@link ActionReader}.
 *
 * <pre>actions = count, action*</pre>
 */
@CodedBy(Actions.Coder.class)
public abstract sealed class Actions {
    /** Far below every limit on the size of a message or a turn, and on the messages that a turn may send. */
    private static final int SMALL_BYTES = 64 << 10;

    /** So much of a turn's encoding is not weighed, which covers the keys and other names of any ordinary turn. */
    private static final int UNWEIGHED_BYTES = 64 << 10;

    private Actions() {}

    /** The list must not change afterwards. */
    public static Actions of(List<Action> actions) {
        return new Listed(actions);
    }

    /** Reads actions from an array that will never change, without copying them. */
    public static Encoded borrow(In in, ActionReader reader) {
        return new Encoded().scan(in, reader);
    }

    /** On a depot this decodes them, so it is for rare paths. */
    public abstract List<Action> list();

    /** On a depot this is itself. */
    public abstract Encoded encoded();

    /** The sum of their {@link Action#weight}s, or nearly their encoded size if that is more. A host and its depot agree on it. */
    public abstract long weight();

    /** {@code encodedBytes} leaves out the count. */
    private static long weigh(long sum, int encodedBytes) {
        return Math.max(sum, encodedBytes - UNWEIGHED_BYTES);
    }

    abstract void write(Out out);

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof Actions that && Arrays.equals(encode(), that.encode());
    }

    @Override
    public final int hashCode() {
        return Arrays.hashCode(encode());
    }

    final byte[] encode() {
        return Codec.of(Actions.class).encode(this);
    }

    private static final class Listed extends Actions {
        private final List<Action> actions;

        Listed(List<Action> actions) {
            this.actions = actions;
        }

        @Override
        public List<Action> list() {
            return actions;
        }

        @Override
        public Encoded encoded() {
            return borrow(new In(encode()), new ActionReader());
        }

        @Override
        public long weight() {
            return encoded().weight();
        }

        @Override
        void write(Out out) {
            out.writeInt(actions.size());
            for (int i = 0; i < actions.size(); i++) {
                ActionReader.ACTIONS.write(out, actions.get(i));
            }
        }
    }

    /**
     * Encodes each action as it is added, so later changes to that action's arrays do not reach it. The common ones need
     * no record, and have the layouts that {@link ActionReader} gives.
     */
    public static final class Draft extends Actions {
        private static final int COUNT_BYTES = 10;

        private final Out bytes;
        // Of whole actions. A handler that carries on after a stack overflow must not send half of one.
        private int size;
        private int count;
        private long weight;

        public Draft(int capacityBytes) {
            bytes = new Out(capacityBytes);
        }

        public void add(Action action) {
            bytes.resize(size);
            ActionReader.ACTIONS.write(bytes, action);
            end(action.weight());
        }

        public void put(String key, byte[] value) {
            begin(Action.PUT).writeString(key);
            bytes.writeBytes(value);
            end(value.length);
        }

        public void patch(String key, int offset, byte[] patch) {
            begin(Action.PATCH).writeString(key);
            bytes.writeInt(offset);
            bytes.writeBytes(patch);
            end(patch.length);
        }

        /** A send that creates no agent. */
        public void send(String receiver, Payload payload, @Nullable String cause) {
            begin(Action.SEND).writeString(receiver);
            writePayload(payload);
            bytes.writeBoolean(cause != null);
            if (cause != null) {
                bytes.writeString(cause);
            }
            bytes.writeBoolean(false);
            end(HostFrame.Turned.OVERHEAD + payload.bytes().length);
        }

        /** One with no cause. */
        public void setTimer(String name, long dueMicros, Payload payload) {
            begin(Action.SET_TIMER).writeString(name);
            bytes.writeLong(dueMicros);
            writePayload(payload);
            bytes.writeBoolean(false);
            end(payload.bytes().length);
        }

        public void note(byte[] note) {
            begin(Action.NOTE).writeBytes(note);
            end(0);
        }

        private Out begin(int tag) {
            bytes.resize(size);
            bytes.writeByte(tag);
            return bytes;
        }

        private void writePayload(Payload payload) {
            bytes.writeString(payload.kind());
            bytes.writeBytes(payload.bytes());
        }

        private void end(int addedWeight) {
            size = bytes.size();
            count++;
            weight += addedWeight;
        }

        public int count() {
            return count;
        }

        public int capacityBytes() {
            return bytes.array().length;
        }

        /** The end of a draft's actions at some moment. */
        public record End(int size, int count, long weight) {}

        public End end() {
            return new End(size, count, weight);
        }

        /** Drops what has been added since. */
        public void cutAt(End end) {
            size = end.size();
            count = end.count();
            weight = end.weight();
        }

        public void clear() {
            size = 0;
            count = 0;
            weight = 0;
        }

        @Override
        public List<Action> list() {
            return encoded().list();
        }

        @Override
        public Encoded encoded() {
            // One copy, since it may be large.
            Out copy = new Out(COUNT_BYTES + size);
            write(copy);
            return borrow(new In(copy.array(), 0, copy.size()), new ActionReader());
        }

        @Override
        public long weight() {
            return weigh(weight, size);
        }

        @Override
        void write(Out out) {
            out.writeInt(count);
            out.writeRaw(bytes.array(), 0, size);
        }
    }

    /** Actions that are known to be well-formed, with what one pass over them has found. */
    public static final class Encoded extends Actions {
        private static final byte[] NO_BYTES = {};

        private byte[] bytes = NO_BYTES;
        private int from;
        private int length;
        private int count;
        private long weight;
        private boolean plain;
        private boolean hops;

        Encoded() {}

        /** Stands for the actions at that place from now on, and passes over them. */
        @SuppressWarnings("ReferenceEquality") // The very same array, not an equal one.
        Encoded scan(In in, ActionReader action) {
            // Storing a reference into a long-lived object costs a memory fence.
            if (bytes != in.array()) {
                bytes = in.array();
            }
            from = in.position();
            count = 0;
            weight = 0;
            plain = true;
            hops = false;
            action.open(bytes, from, in.remaining());
            int first = action.position();
            for (; action.next(); count++) {
                weight += action.weight();
                plain &= action.plain();
                hops = action.hops();
            }
            weight = weigh(weight, action.position() - first);
            in.seek(action.position());
            length = in.position() - from;
            return this;
        }

        private Encoded copyBytes() {
            bytes = Arrays.copyOfRange(bytes, from, from + length);
            from = 0;
            return this;
        }

        public int count() {
            return count;
        }

        /** Whether they are certain to pass {@link TurnLimits#check}. */
        boolean plainAndSmall() {
            return plain && length <= SMALL_BYTES && weight <= Limits.MESSAGE_BYTES;
        }

        /** Whether the last is a hop. */
        public boolean hops() {
            return hops;
        }

        @Override
        public List<Action> list() {
            return readList(new In(bytes, from, length));
        }

        @Override
        public Encoded encoded() {
            return this;
        }

        @Override
        public long weight() {
            return weight;
        }

        @Override
        void write(Out out) {
            out.writeRaw(bytes, from, length);
        }
    }

    private static List<Action> readList(In in) {
        List<Action> actions = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            actions.add(ActionReader.ACTIONS.read(in));
        }
        return actions;
    }

    /** Copies what it reads, since a link uses its buffer again. Actions of an older format are encoded afresh. */
    public static final class Coder extends Codec<Actions> {
        @Override
        public void write(Out out, Actions actions) {
            actions.write(out);
        }

        @Override
        public Actions read(In in) {
            return in.format() >= FIRST_LEVEL
                    ? borrow(in, new ActionReader()).copyBytes()
                    : Actions.of(readList(in)).encoded();
        }
    }
}
