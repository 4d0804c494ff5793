import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.ssl.*;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;

/**
 * A host of sparse.toml with nothing but its packets, mutual TLS and wake-ups. Each second it answers 80 deliveries
 * with a turn each, and sends 45 timers' turns and 3 beats. It decodes nothing and runs no handler.
 *
 * <p>Arguments: depot|netty|direct PORT CERTIFICATE KEY. "netty" is the product's transport. "direct" drives the same
 * TLS engine from the JDK's selector, with fixed buffers and no pipeline.
 */
public class BareHost {
    static final double DELIVERIES = 83, TIMERS = 48;
    static final byte[] FRAME = new byte[330];

    static long gapNanos(double perSecond) {
        return (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / perSecond);
    }

    public static void main(String[] args) throws Exception {
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1]));
        File certificate = new File(args[2]), key = new File(args[3]);
        SslContext tls = (args[0].equals("depot")
                        ? SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE)
                        : SslContextBuilder.forClient().keyManager(certificate, key))
                .endpointIdentificationAlgorithm(null)
                .trustManager(certificate)
                .protocols("TLSv1.3")
                .build();
        if (args[0].equals("direct")) {
            new Direct(tls.newEngine(ByteBufAllocator.DEFAULT), SocketChannel.open(address)).run();
        }
        var loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        boolean depot = args[0].equals("depot");
        var pipeline = new ChannelInitializer<Channel>() {
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc()), new Peer(depot));
            }
        };
        if (depot) {
            new ServerBootstrap().group(loop).channel(EpollServerSocketChannel.class).childHandler(pipeline).bind(address).sync();
        } else {
            new Bootstrap().group(loop).channel(EpollSocketChannel.class).handler(pipeline).connect(address).sync();
        }
    }

    static class Peer extends ChannelInboundHandlerAdapter {
        final boolean depot;

        Peer(boolean depot) {
            this.depot = depot;
        }

        public void channelActive(ChannelHandlerContext link) {
            if (link.channel().isActive()) {
                send(link);
                link.executor().schedule(() -> channelActive(link), gapNanos(depot ? DELIVERIES : TIMERS), TimeUnit.NANOSECONDS);
            }
        }

        public void channelRead(ChannelHandlerContext link, Object bytes) {
            ((ByteBuf) bytes).release();
            if (!depot) {
                send(link);
            }
        }

        void send(ChannelHandlerContext link) {
            link.writeAndFlush(link.alloc().directBuffer(FRAME.length).writeBytes(FRAME));
        }
    }

    static class Direct {
        final SSLEngine tls;
        final SocketChannel socket;
        final ByteBuffer in = buffer(), plainIn = buffer(), out = buffer(), plainOut = buffer();

        Direct(SSLEngine tls, SocketChannel socket) {
            this.tls = tls;
            this.socket = socket;
        }

        static ByteBuffer buffer() {
            return ByteBuffer.allocateDirect(32 << 10);
        }

        void run() throws Exception {
            socket.socket().setTcpNoDelay(true);
            socket.configureBlocking(false);
            tls.beginHandshake();
            for (var step = tls.getHandshakeStatus(); step != HandshakeStatus.NOT_HANDSHAKING; step = tls.getHandshakeStatus()) {
                switch (step) {
                    case NEED_WRAP -> send(0);
                    case NEED_TASK -> tls.getDelegatedTask().run();
                    default -> receive();
                }
            }
            Selector selector = Selector.open();
            socket.register(selector, SelectionKey.OP_READ);
            for (long due = System.nanoTime(); ; ) {
                if (selector.select(_ -> {}, Math.max(1, Math.ceilDiv(due - System.nanoTime(), 1_000_000))) > 0) {
                    receive();
                    send(FRAME.length);
                }
                if (due - System.nanoTime() <= 0) {
                    due += gapNanos(TIMERS);
                    send(FRAME.length);
                }
            }
        }

        void receive() throws Exception {
            if (socket.read(in) < 0) {
                System.exit(0);
            }
            for (in.flip(); tls.unwrap(in, plainIn.clear()).bytesConsumed() > 0 && in.hasRemaining(); ) {}
            in.compact();
        }

        void send(int bytes) throws Exception {
            tls.wrap(plainOut.clear().put(FRAME, 0, bytes).flip(), out.clear());
            socket.write(out.flip());
        }
    }
}
