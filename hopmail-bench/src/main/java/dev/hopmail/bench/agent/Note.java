package dev.hopmail.bench.agent;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;

/** What a turn did, as it tells the trace: a run of entries, each a tag and its numbers. */
public final class Note {
    private static final byte NOTHING = 0;
    private static final int APPLIED = 1;
    private static final int SENT = 2;
    private static final int ARRIVED = 3;
    private static final int HOP_ASKED = 4;
    private static final int HOP_SKIPPED = 5;
    private static final int HOP_FAILED = 6;
    private static final int READY = 7;
    private static final int DONE = 8;
    private static final int TIMED = 9;
    private static final Arrival.Cause[] CAUSES = Arrival.Cause.values();

    /** Hears a note's entries in order. */
    public interface Reader {
        default void applied(int stream, int sender, int seq, long due, boolean breaker, boolean intact) {}

        default void sent(int stream, int receiver, int seq, long due) {}

        /** The next entry is about a timed message, and the handler ran at that time. */
        default void timed(long ran) {}

        default void arrived(Arrival.Cause cause) {}

        default void hopAsked(long due, int host) {}

        default void hopSkipped(long due) {}

        default void hopFailed() {}

        /** The agent has all its state, and waits for the start. */
        default void ready() {}

        /** Nothing more falls due to the agent. */
        default void done() {}
    }

    private final Out out = new Out(64);

    void clear() {
        out.clear();
    }

    void applied(BenchLetter letter, boolean breaker, boolean intact) {
        message(APPLIED, letter, letter.sender());
        out.writeByte((breaker ? 1 : 0) | (intact ? 0 : 2));
    }

    void sent(BenchLetter letter, int receiver) {
        message(SENT, letter, receiver);
    }

    private void message(int tag, BenchLetter letter, int other) {
        out.writeByte(tag);
        out.writeInt(letter.stream());
        out.writeInt(other);
        out.writeInt(letter.seq());
        out.writeLong(letter.due());
    }

    void timed(long ran) {
        out.writeByte(TIMED);
        out.writeLong(ran);
    }

    void arrived(Arrival.Cause cause) {
        out.writeByte(ARRIVED);
        out.writeByte(cause.ordinal());
    }

    void hopAsked(long due, int host) {
        out.writeByte(HOP_ASKED);
        out.writeLong(due);
        out.writeInt(host);
    }

    void hopSkipped(long due) {
        out.writeByte(HOP_SKIPPED);
        out.writeLong(due);
    }

    void hopFailed() {
        out.writeByte(HOP_FAILED);
    }

    void ready() {
        out.writeByte(READY);
    }

    void done() {
        out.writeByte(DONE);
    }

    byte[] toBytes(Scratch scratch) {
        // The trace leaves out turns without a note, and the checker wants to see every turn.
        return out.size() == 0 ? new byte[] {NOTHING} : scratch.copy(out.array(), 0, out.size());
    }

    /** Reads entries up to the end of the input. */
    public static void read(In in, Reader reader) {
        while (in.hasMore()) {
            int tag = in.readByte();
            switch (tag) {
                case NOTHING -> {}
                case APPLIED -> {
                    int stream = in.readInt();
                    int sender = in.readInt();
                    int seq = in.readInt();
                    long due = in.readLong();
                    int flags = in.readByte();
                    reader.applied(stream, sender, seq, due, (flags & 1) != 0, (flags & 2) == 0);
                }
                case SENT -> reader.sent(in.readInt(), in.readInt(), in.readInt(), in.readLong());
                case TIMED -> reader.timed(in.readLong());
                case ARRIVED -> reader.arrived(CAUSES[in.readByte()]);
                case HOP_ASKED -> reader.hopAsked(in.readLong(), in.readInt());
                case HOP_SKIPPED -> reader.hopSkipped(in.readLong());
                case HOP_FAILED -> reader.hopFailed();
                case READY -> reader.ready();
                case DONE -> reader.done();
                default -> throw new MalformedException("a note has the unknown tag " + tag);
            }
        }
    }
}
