package dev.hopmail.core.node;

/** Anything sent over a {@link Link}. Its kinds are listed in {@code wire/WireTypes}. */
public interface Frame {
    /** Opens a link. What follows has the cluster's {@linkplain Levels level}, so only a new kind of greeting changes it. */
    int VERSION = 6;

    int MAX_BYTES = 80 << 20;

    /** A frame that encodes to more than this travels as {@link Priority#BULK}, whatever it asks for. */
    int FRAGMENT_BYTES = 16 << 10;

    /** How long a {@link #patient} frame may wait. Among many servers, acknowledgments would be half of all packets. */
    long PATIENCE_NANOS = 25_000_000;

    /** A wait for what every group tells every other. Even among hundreds of servers, a busy pair has a packet in this time. */
    long LEISURE_NANOS = 120_000_000;

    /** The key of a {@link Barrier}. */
    long EVERY_KEY = Long.MIN_VALUE;

    /** What a frame may wait for on a busy link. */
    enum Priority {
        /** Only for what is already being written. */
        CONTROL,
        /** For earlier ordinary frames, earlier frames with its key, and its share of bulk, a fragment at a time. */
        ORDINARY,
        /** For every earlier frame. It goes in fragments, which take turns with ordinary frames. */
        BULK
    }

    /** Whether it may wait a moment to share a later frame's packet, since no message's delivery waits for it. */
    default boolean patient() {
        return false;
    }

    /** Whether, between busy groups, it may wait for its trunk's next packet. Hops, commands and clients' calls do not. */
    default boolean gathers() {
        return false;
    }

    /** Whether, between groups, it may even wait {@link #LEISURE_NANOS}. */
    default boolean leisurely() {
        return false;
    }

    /** Whether the group that it goes to soon says something back, so that silence after it is a bad sign. */
    default boolean wantsAnswer() {
        return false;
    }

    default Priority priority() {
        return Priority.ORDINARY;
    }

    /** Whether a server may send it twice. A client trusts a refusal by counting its own copies and their refusals. */
    default boolean mayBeCopied() {
        return true;
    }

    /** What a server sends the second time. */
    default Frame asCopy() {
        return this;
    }

    /** Whether no window paces it and a host or client asks again, so that it is dropped on its way to a group that takes nothing. */
    default boolean expendable() {
        return false;
    }

    /** Frames with one key keep their order, whatever their sizes. Two things that share a key lose only time. */
    default long orderKey() {
        return 0;
    }

    /** A frame that waits for no data, and so may pass any frame but another of its kind. */
    interface Control extends Frame {
        @Override
        default Priority priority() {
            return Priority.CONTROL;
        }
    }

    /** A frame that begins or ends a session. It passes nothing, and only a control frame passes it. */
    interface Barrier extends Frame {
        @Override
        default long orderKey() {
            return EVERY_KEY;
        }
    }
}
