package dev.hopmail.core.step;

import dev.hopmail.api.Answer;
import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import org.jspecify.annotations.Nullable;

/**
 * One open wait, as it lies in its agent's memory. A question's is the payload of the timer that limits it, and a command's
 * or a read's is a value. Stored agents outlive releases, so a change of these bytes needs a new first byte.
 *
 * <pre>
 * wait   = 1, step, from, group, index, size, has context, context
 * answer = 1, id, from, status, value's kind, value's bytes, detail
 * </pre>
 *
 * @param group the id that it shares with those which {@code Turn.all} joined, or empty
 * @param size that of its group
 * @param context null if the step takes none. A group's is stored once, apart
 */
public record StoredWait(String step, String from, String group, int index, int size, byte @Nullable [] context) {
    private static final int FORM = 1;
    private static final Answer.Status[] STATUSES = Answer.Status.values();

    public byte[] encode() {
        Out out = begin(context == null ? 0 : context.length);
        out.writeString(step);
        out.writeString(from);
        out.writeString(group);
        out.writeInt(index);
        out.writeInt(size);
        out.writeBoolean(context != null);
        if (context != null) {
            out.writeBytes(context);
        }
        return out.toBytes();
    }

    public static StoredWait decode(byte[] bytes) {
        In in = open(bytes);
        return new StoredWait(
                in.readString(),
                in.readString(),
                in.readString(),
                in.readInt(),
                in.readInt(),
                in.readBoolean() ? in.readBytes() : null);
    }

    /** For an answer that waits for the rest of its group. */
    public static byte[] encodeAnswer(Answer answer) {
        Out out = begin(answer.value().bytes().length);
        out.writeString(answer.id());
        out.writeString(answer.from());
        out.writeInt(answer.status().ordinal());
        out.writeString(answer.value().kind());
        out.writeBytes(answer.value().bytes());
        out.writeString(answer.detail());
        return out.toBytes();
    }

    public static Answer decodeAnswer(byte[] bytes) {
        In in = open(bytes);
        return new Answer(
                in.readString(),
                in.readString(),
                STATUSES[in.readOrdinal(STATUSES.length)],
                new Payload(in.readString(), in.readBytes()),
                in.readString());
    }

    private static Out begin(int contentBytes) {
        Out out = new Out(96 + contentBytes);
        out.writeByte(FORM);
        return out;
    }

    private static In open(byte[] bytes) {
        In in = new In(bytes);
        int form = in.readByte();
        if (form != FORM) {
            throw new IllegalStateException("a stored wait has the form " + form + ", which this release cannot read");
        }
        return in;
    }
}
