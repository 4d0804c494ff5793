package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.store.Name;

/**
 * Reads encoded actions where they lie, one turn's after another's. The common ones cost no objects. Their layouts are those
 * that {@link Codec} gives their declarations in {@link Action}:
 *
 * <pre>
 * put        1, name, data
 * patch      2, name, offset, data
 * send       4, name, kind, data, nullable cause, nullable spawn
 *                     '--------- the content ---------'
 * reply      5, kind, data
 * set timer  6, name, due, kind, data, nullable cause
 * note      11, data
 * edit      13, name, length, data
 * </pre>
 */
public final class ActionReader {
    /** The action that the reader is at. One whose text is not printable ASCII is {@link #OTHER}. */
    public enum Kind {
        PUT,
        PATCH,
        EDIT,
        /** One with no cause. */
        SET_TIMER,
        /** One that creates no agent. */
        SEND,
        NOTE,
        /** It has to be decoded. */
        OTHER
    }

    /** Actions of an earlier format have other layouts, and must be decoded. */
    public static final int FIRST_FORMAT = 5;

    /** In the lists of a turn's actions, which only a forged creation has. */
    private static final int MOST_ITEMS = 1 << 10;

    static final Codec<Action> ACTIONS = Codec.of(Action.class);
    static final Kind[] KINDS = Kind.values();

    private final In in = new In(new byte[0]);
    private int left;

    // An ordinal, since storing a reference into a long-lived object costs a memory fence.
    private int kind;
    private int start;
    private int nameFrom;
    private int nameEnd;
    private int offset;
    private int dataFrom;
    private int dataLength;
    private int weight;
    private int kindChars;
    private int causeChars;
    private boolean plain;

    /** Starts on a range that begins with a count of actions. */
    public void open(byte[] bytes, int from, int length) {
        in.reset(bytes, from, length);
        in.limitItems(MOST_ITEMS);
        left = in.readCount();
    }

    /** Lets go of the bytes that it last read. */
    public void close() {
        in.reset(new byte[0], 0, 0);
        left = 0;
    }

    /** Where the current action ends. */
    public int position() {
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
        Kind found = switch (in.readByte()) {
            case Action.PATCH -> readPatch();
            case Action.SEND -> readSend();
            case Action.NOTE -> readNote();
            case Action.PUT -> readPut();
            case Action.EDIT -> readEdit();
            case Action.SET_TIMER -> readSetTimer();
            case Action.REPLY -> readPayload();
            default -> readRare();
        };
        kind = (plain ? found : Kind.OTHER).ordinal();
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

    private Kind readEdit() {
        readPatch();
        plain &= offset >= 0;
        weight = Math.max(weight, offset);
        return Kind.EDIT;
    }

    private Kind readSend() {
        readName();
        plain = plain && in.array()[nameFrom] != '@';
        readPayload();
        weight += HostFrame.Turned.OVERHEAD;
        causeChars = in.readBoolean() ? readTextLength() : Content.NO_CAUSE;
        if (in.readBoolean()) {
            return readRare();
        }
        return Kind.SEND;
    }

    private Kind readSetTimer() {
        readName();
        in.readLong();
        readPayload();
        return in.readBoolean() ? readRare() : Kind.SET_TIMER;
    }

    private Kind readPayload() {
        kindChars = readTextLength();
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
        plain &= in.position() - from <= Limits.NAME_CHARS && Name.isPlain(in.array(), from, in.position());
        return from;
    }

    private int readTextLength() {
        int from = readText();
        return in.position() - from;
    }

    private void readData() {
        dataFrom = in.skipBytes();
        dataLength = in.position() - dataFrom;
        weight = dataLength;
    }

    public Kind kind() {
        return KINDS[kind];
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

    /** The hash of its key, timer or receiver. */
    int nameHash() {
        return Name.hash(in.array(), nameFrom, nameEnd);
    }

    /** Notes where the parts of the current action lie. Those that its kind does not have mean nothing. */
    public void describeIn(ParsedAction action) {
        Kind current = kind();
        action.kind = kind;
        action.start = start;
        action.end = in.position();
        action.nameFrom = nameFrom;
        action.nameEnd = nameEnd;
        action.nameHash = current == Kind.NOTE || current == Kind.OTHER ? 0 : nameHash();
        action.offset = offset;
        action.dataFrom = dataFrom;
        action.dataLength = dataLength;
        action.footprint = current == Kind.SEND ? Content.footprint(kindChars, dataLength, causeChars) : 0;
    }
}
