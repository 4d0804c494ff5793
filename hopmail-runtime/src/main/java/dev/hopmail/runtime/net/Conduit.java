package dev.hopmail.runtime.net;

import java.nio.ByteBuffer;

/**
 * What stands between a link and its TLS connection. Outside tests it only passes things on. On the link's thread. A buffer
 * is valid only during the call that it is given to, and one that is received is on the heap.
 */
public interface Conduit {
    /** The link. */
    interface Receiver {
        void received(ByteBuffer bytes);

        /** It may write again. */
        void writable();

        void ended(String cause);
    }

    /** Takes all of the bytes. False if it can take no more until {@link Receiver#writable}. */
    boolean write(ByteBuffer bytes);

    /** These came from the connection. */
    void received(ByteBuffer bytes);

    /** The connection can take more. */
    void drained();

    /** The connection has ended. */
    void ended(String cause);

    /** Says whether the link wants no bytes for now. */
    void pause(boolean wanted);

    /** The link has ended. */
    default void close() {}

    /** The one that only passes things on. */
    record Direct(TlsConnection connection, Receiver link) implements Conduit {
        @Override
        public boolean write(ByteBuffer bytes) {
            return connection.write(bytes);
        }

        @Override
        public void received(ByteBuffer bytes) {
            link.received(bytes);
        }

        @Override
        public void drained() {
            link.writable();
        }

        @Override
        public void ended(String cause) {
            link.ended(cause);
        }

        @Override
        public void pause(boolean wanted) {
            connection.channel().config().setAutoRead(!wanted);
        }
    }
}
