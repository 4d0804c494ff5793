package dev.hopmail.core.link;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Node;

/** A node's thread, as its links see it. */
public interface LinkOwner extends Env {
    Node node();

    /** What its links state. It lags its process's for a moment. */
    default Era era() {
        return Era.NONE;
    }

    /** As {@link Node#readsInPlace}. */
    default boolean readsInPlace(int tag) {
        return node().readsInPlace(tag);
    }

    /** Gives the node a frame, which took that many bytes. */
    default void deliver(StreamLink link, Frame frame, int bytes) {
        node().receive(link, frame);
    }

    /** The node has sent a frame, which took that many bytes. */
    default void sent(Frame frame, int bytes) {}

    /** A clock that also advances within a burst, which a simulated one does not by itself. */
    default long workNanos() {
        return nanos();
    }

    /** Reports a peer's misbehaviour to the operator. */
    void warn(String problem);

    /** The same throughout a cluster. The simulator shrinks it, so that ordinary runs have large frames. */
    default int fragmentBytes() {
        return Frame.FRAGMENT_BYTES;
    }
}
