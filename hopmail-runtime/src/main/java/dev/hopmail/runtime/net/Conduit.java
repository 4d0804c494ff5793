package dev.hopmail.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** What stands between a link and its TLS connection. Outside tests it only passes things on. On the link's thread. */
public interface Conduit {
    /** The link. */
    interface Receiver {
        void received(ByteBuf bytes);

        void ended(String cause);
    }

    /** The result comes when it can take more. */
    ChannelFuture write(ByteBuf bytes);

    /** These came from the connection. */
    void received(ByteBuf bytes);

    /** The connection has ended. */
    void ended(String cause);

    /** Says whether the link wants no bytes for now. */
    void pause(boolean wanted);

    /** The link has ended. */
    default void close() {}

    /** The one that only passes things on. */
    record Direct(Channel channel, Receiver link) implements Conduit {
        @Override
        public ChannelFuture write(ByteBuf bytes) {
            return channel.writeAndFlush(bytes);
        }

        @Override
        public void received(ByteBuf bytes) {
            link.received(bytes);
        }

        @Override
        public void ended(String cause) {
            link.ended(cause);
        }

        @Override
        public void pause(boolean wanted) {
            channel.config().setAutoRead(!wanted);
        }
    }
}
