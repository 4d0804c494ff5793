package dev.hopmail.runtime.net;

/** Where a test tool gets at a process's links. Production has {@link #NONE}. */
public interface LinkHook {
    LinkHook NONE = new LinkHook() {};

    /** Bytes from a socket, TLS included. */
    default void countRead(int bytes) {}

    default void countWritten(int bytes) {}

    /** Whether not even a refused connection may be heard from that peer for now. */
    default boolean silences(String peer) {
        return false;
    }

    default Conduit connected(TlsConnection connection, String peer, Conduit.Receiver link) {
        return new Conduit.Direct(connection, link);
    }
}
