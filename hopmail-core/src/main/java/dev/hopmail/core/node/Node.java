package dev.hopmail.core.node;

/**
 * One single-threaded participant: a group's member, a server's supervisor, a host or a client. Its {@link Env} makes
 * every call, one at a time, and never from inside another.
 */
public interface Node {
    void start();

    void receive(Link link, Frame frame);

    /** Runs each of its timers and tasks. */
    default void run(Runnable task) {
        task.run();
    }

    /** Whether it wants the next frame, which has that tag, as {@link FrameBytes}. */
    default boolean readsInPlace(int tag) {
        return false;
    }

    /** A large frame is on its way over that link, in either direction, so the peer is alive. */
    default void arriving(Link link) {}

    /** The link ended or could not be made. Not called for a link that this node closed itself. */
    void closed(Link link);

    /**
     * Its process has left an era for a higher one, so all its links are about to end. Says whether it goes on in the new
     * era, having forgotten all that it knew of the old. Otherwise no server accepts its links any more.
     */
    default boolean leaveEra() {
        return true;
    }

    /** Follows each burst of frames, timers and tasks, just before what was sent goes out. The place to batch. */
    default void flush() {}

    /** False if one of its steps may take so long that nodes on the same thread would be given up for dead. */
    default boolean mayShareThread() {
        return true;
    }

    /** The least time that it would like between bursts while it is busy, so that more frames share each packet. */
    default long paceNanos() {
        return 250_000;
    }

    /** How long after a burst its timers may wait for a frame to bring the next. */
    default long timerSlackNanos() {
        return 0;
    }

    /** Whether hosts' answers would commit no later if this burst's frames for them left with the next one's. */
    default boolean hostsMayWait() {
        return false;
    }
}
