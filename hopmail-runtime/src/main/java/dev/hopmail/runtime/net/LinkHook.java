package dev.hopmail.runtime.net;

import io.netty.channel.Channel;

/** Where a test tool gets at a process's links. Production has {@link #NONE}. */
public interface LinkHook {
    LinkHook NONE = new LinkHook() {};

    /** A new channel, before TLS is added. */
    default void opened(Channel channel) {}

    /** Whether not even a refused connection may be heard from that peer for now. */
    default boolean silences(String peer) {
        return false;
    }

    default Conduit connected(Channel channel, String peer, Conduit.Receiver link) {
        return new Conduit.Direct(channel, link);
    }
}
