package dev.hopmail.core.node;

/**
 * An authenticated two-way connection. It loses nothing while it lasts, and both sides hear when it ends. Frames pass
 * each other only as their {@link Frame#priority} and {@link Frame#orderKey} allow. Between servers no promise rests on
 * any of this, and the simulator drops, repeats and reorders frames there.
 */
public interface Link {
    /** Stands in for a group's number: a server's supervisor, or a node that is no group's member. */
    int SUPERVISOR = -1;

    /** Past this backlog of answers, a caller's further calls wait unread. */
    long MOST_UNREAD_ANSWER_BYTES = 8 << 20;

    /** Who is at the other end. */
    Identity peer();

    /** The group whose member is at the other end, or {@link #SUPERVISOR}. */
    int peerGroup();

    /** The level that the server at the other end is known to have reached. */
    default int level() {
        return Release.CURRENT.newest();
    }

    /** What the other end runs. */
    default Release peerRelease() {
        return Release.CURRENT;
    }

    /** Encodes the frame before it returns, and never blocks. Does nothing once the link has ended. */
    void send(Frame frame);

    /** The same, but a small frame may wait that long to share a later frame's packet. */
    default void send(Frame frame, long waitNanos) {
        send(frame);
    }

    /** As {@link #send(Frame, long)}, but the wait counts from the link's last packet. So on a quiet link it leaves at once. */
    default void sendSpaced(Frame frame, long gapNanos) {
        send(frame);
    }

    /** The same, but it does not wait for the end of this burst. */
    default void sendNow(Frame frame) {
        send(frame);
    }

    /** Bytes that were sent and still wait for the network. The link never refuses more, so senders must bound it. */
    long backlogBytes();

    /** Runs a task once, later and on the node's thread, when the backlog is at most that. Never if the link ends first. */
    void whenDrained(long bytes, Runnable task);

    /** Whether the peer has left so much unread that it should be sent no answer which it can ask for again. */
    default boolean swamped() {
        return backlogBytes() > MOST_UNREAD_ANSWER_BYTES;
    }

    /** About the heap that the frames which were read since the last call can take. */
    default long takeReadWeight() {
        return 0;
    }

    /** Stops reading, or goes on. Meanwhile both ends hear by {@link Node#arriving} that the other is not to blame. */
    default void hold(boolean held) {}

    /** One end is a metered host, so from now on the link sends no signs of life between that host's rare beats. */
    default void keepQuiet() {}

    /** Whether a certificate that opened it ends about now, and with that the link, though both ends may be well. */
    default boolean certificateEnding() {
        return false;
    }

    /** Whether it was dialled and is not open yet. A dial that gets no answer ends by itself, so a node need not time it. */
    default boolean opening() {
        return false;
    }

    void close();
}
