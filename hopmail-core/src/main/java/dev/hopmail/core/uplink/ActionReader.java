package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.Loans;
import dev.hopmail.core.store.StringCache;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads encoded actions where they lie, one turn's after another's. The common ones cost no objects.
 * Their layouts are those that {@link Codec} gives
 * their declarations in {@link Action}:
 *
 * <pre>
 * put        1, name, data
 * patch      2, name, offset, data
 * send       4, name, kind, data, nullable traceparent, nullable spawn
 *                     '--------- the content ---------'
 * reply      5, kind, data
 * set timer  6, name, due, kind, data
 * note      11, data
 * </pre>
 */
public final class ActionReader {
    /** The action that the reader is at. */
    public enum Kind {
        PUT,
        PATCH,
        /** One whose {@link #content} can be borrowed, and which creates no agent. */
        SEND,
        NOTE,
        /** Only {@link #decode} tells more. */
        OTHER
    }

    static final Codec<Action> ACTIONS = Codec.of(Action.class);

    private final In in = new In(new byte[0]);
    private int left;

    private Kind kind = Kind.OTHER;
    private int start;
    private int nameFrom;
    private int nameEnd;
    private int offset;
    private int dataFrom;
    private int dataLength;
    private int weight;
    private boolean plain;

    /** Starts on a range that begins with a count of actions. */
    void open(byte[] bytes, int from, int length) {
        in.reset(bytes, from, length);
        left = in.readCount();
    }

    /** Where the current action ends. */
    int position() {
        return in.position();
    }

    /** Moves to the next action, if there is one. */
    public boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        start = in.position();
        plain = true;
        kind = switch (in.readByte()) {
            case Action.PATCH -> readPatch();
            case Action.SEND -> readSend();
            case Action.NOTE -> readNote();
            case Action.PUT -> readPut();
            case Action.SET_TIMER -> readSetTimer();
            case Action.REPLY -> readPayload();
            default -> readRare();
        };
        return true;
    }

    private Kind readPut() {
        readName();
        readData();
        return Kind.PUT;
    }

    private Kind readPatch() {
        readName();
        offset = in.readInt();
        readData();
        return Kind.PATCH;
    }

    private Kind readSend() {
        readName();
        plain = plain && in.array()[nameFrom] != '@';
        readPayload();
        weight += HostFrame.Turned.OVERHEAD;
        if (in.readBoolean()) {
            readText();
        }
        if (in.readBoolean()) {
            return readRare();
        }
        return plain ? Kind.SEND : Kind.OTHER;
    }

    private Kind readSetTimer() {
        readName();
        in.readLong();
        return readPayload();
    }

    private Kind readPayload() {
        readText();
        readData();
        return Kind.OTHER;
    }

    private Kind readNote() {
        readData();
        weight = 0;
        return Kind.NOTE;
    }

    private Kind readRare() {
        in.seek(start);
        weight = ACTIONS.read(in).weight();
        plain = false;
        return Kind.OTHER;
    }

    private void readName() {
        nameFrom = readText();
        nameEnd = in.position();
        plain &= nameEnd > nameFrom;
    }

    /** Gives where the text starts. */
    private int readText() {
        int from = in.skipBytes();
        byte[] bytes = in.array();
        boolean printable = in.position() - from <= Limits.NAME_CHARS;
        for (int at = from; printable && at < in.position(); at++) {
            printable = bytes[at] >= ' ' && bytes[at] <= '~';
        }
        plain &= printable;
        return from;
    }

    private void readData() {
        dataFrom = in.skipBytes();
        dataLength = in.position() - dataFrom;
        weight = dataLength;
    }

    public Kind kind() {
        return kind;
    }

    /** Whether it is a common action whose names are short, printable ASCII, so that only its size could break a limit. */
    boolean plain() {
        return plain;
    }

    /** As {@link Action#weight}. */
    int weight() {
        return weight;
    }

    /** Whether it is a hop. */
    boolean hops() {
        return in.array()[start] == Action.HOP;
    }

    public Action decode() {
        return ACTIONS.read(new In(in.array(), start, in.position() - start));
    }

    /** A send's receiver. */
    public String receiver() {
        return new String(in.array(), nameFrom, nameEnd - nameFrom, StandardCharsets.UTF_8);
    }

    /** The {@code hashCode} of {@link #receiver}. */
    int receiverHash() {
        return StringCache.hash(in.array(), nameFrom, nameEnd);
    }

    /** A send's content, which ends before the byte that says that it has no spawn. */
    public Content content(Loans loans) {
        return loans.borrow(in.array(), nameEnd, in.position() - 1 - nameEnd);
    }

    /** A note's bytes. */
    public byte[] note() {
        return Arrays.copyOfRange(in.array(), dataFrom, dataFrom + dataLength);
    }

    /** A patch's offset. */
    int offset() {
        return offset;
    }

    /** Applies a put or a patch. */
    public void writeTo(Memory memory, StringCache keys) {
        String key = keys.get(in.array(), nameFrom, nameEnd);
        if (kind == Kind.PUT) {
            memory.put(key, in.array(), dataFrom, dataLength);
        } else {
            memory.patch(key, offset, in.array(), dataFrom, dataLength);
        }
    }
}
