package dev.hopmail.core.node;

/**
 * An authenticated two-way connection. Frames arrive in order until it ends, and whatever is in flight then is lost.
 * No promise rests on that order: between servers, frames may even be dropped or repeated.
 */
public interface Link {
    /** Stands in for a group's number: a server's steward, or a node that is no group's member. */
    int SUPERVISOR = -1;

    /** Past this backlog, frames between groups are dropped, and their senders repeat them. No link closes so soon. */
    long MOST_BACKLOG_BYTES = 96 << 20;

    /** Who is at the other end. */
    Identity peer();

    /** The group whose member is at the other end, or {@link #SUPERVISOR}. */
    int peerGroup();

    /** Encodes the frame before it returns, and never blocks. Does nothing once the link has ended. */
    void send(Frame frame);

    /** Bytes that were sent but have not left this process. */
    long backlogBytes();

    void close();
}
