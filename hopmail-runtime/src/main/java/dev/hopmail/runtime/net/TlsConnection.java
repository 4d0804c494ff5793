package dev.hopmail.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * A channel with TLS on it. It drives the engine through its loop's {@link SocketBuffers}, since Netty's own handler, with
 * a pooled buffer and a promise for each packet, was nearly half of a quiet host's work. See journal/moving-bytes.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close through the pipeline.
public final class TlsConnection extends ChannelInboundHandlerAdapter {
    /** Whoever has the connection. Called on the channel's thread. */
    interface Owner {
        default void handshaken() {}

        /** The buffer is on the heap, and valid only during the call. */
        void decrypted(ByteBuffer bytes);

        /** Bytes have come that cannot be decrypted until the rest of their record has. */
        default void recordArriving() {}

        /** What {@link #write} could not hand over has now gone to the socket. */
        default void drained() {}

        void failed(Throwable failure);

        void closedByPeer();
    }

    private static final int CLOSE_SECONDS = 3;
    private static final byte[] NO_BYTES = {};

    private final Channel channel;
    private final @Nullable Socket socket;
    private final SSLEngine engine;
    private final LinkHook hook;
    private Supplier<SocketBuffers> buffers;
    private @Nullable Owner owner;
    private byte[] partOfRecord = NO_BYTES;
    private int partBytes;
    private int pendingWrites;
    private boolean established;
    private boolean closed;

    /** It must be {@linkplain #giveTo given} to an owner before its channel connects or reads. */
    TlsConnection(Channel channel, SslContext tls, LinkHook hook, Supplier<SocketBuffers> buffers) {
        this.channel = channel;
        this.socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
        this.engine = tls.newEngine(channel.alloc());
        this.hook = hook;
        this.buffers = buffers;
        Sockets.prepare(channel);
        // A few reads at a time, so that one busy peer cannot keep the loop from the others.
        channel.config().setRecvByteBufAllocator(new Reads().maxMessagesPerRead(2));
        channel.pipeline().addLast(this);
    }

    void giveTo(Owner next, Supplier<SocketBuffers> ofItsLoop) {
        owner = next;
        buffers = ofItsLoop;
    }

    private Owner owner() {
        return Objects.requireNonNull(owner);
    }

    public Channel channel() {
        return channel;
    }

    /** Of the peer that has completed the handshake. */
    X509Certificate peerCertificate() {
        return peerChain().getFirst();
    }

    List<X509Certificate> peerChain() {
        try {
            return Stream.of(engine.getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (SSLPeerUnverifiedException e) {
            throw new IllegalArgumentException("the peer showed no certificate", e);
        }
    }

    /** When the first ends of the certificates that were shown in the handshake, which may since have been renewed. */
    Instant firstExpiry() {
        return Stream.concat(
                        Stream.of(peerCertificate()),
                        Stream.ofNullable(engine.getSession().getLocalCertificates())
                                .map(chain -> (X509Certificate) chain[0]))
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws SSLException {
        engine.beginHandshake();
        shakeHands(engine.getHandshakeStatus());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        ByteBuf received = (ByteBuf) message;
        ByteBuffer cipher = buffers.get().cipherIn.clear().limit(received.writerIndex());
        received.release();
        if (closed) {
            return;
        }
        hook.countRead(cipher.limit() - partBytes);
        boolean wasEstablished = established;
        ByteBuffer plain = buffers.get().plainIn.clear();
        boolean open = decrypt(cipher, plain);
        partBytes = open ? cipher.remaining() : 0;
        if (partBytes > 0) {
            partOfRecord = partOfRecord.length < partBytes ? new byte[partBytes] : partOfRecord;
            cipher.get(partOfRecord, 0, partBytes);
        }
        if (established && !wasEstablished) {
            owner().handshaken();
        }
        if (established && plain.position() > 0 && !closed) {
            owner().decrypted(plain.flip());
        } else if (wasEstablished && partBytes > 0 && !closed) {
            owner().recordArriving();
        }
        if (!open) {
            channel.close();
        }
    }

    /** Takes all the whole records. False if the peer has ended the stream. */
    private boolean decrypt(ByteBuffer cipher, ByteBuffer plain) throws SSLException {
        while (true) {
            SSLEngineResult result =
                    engine.unwrap(cipher, buffers.get().recordIn.clear());
            plain.put(buffers.get().recordIn.flip());
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                return false;
            } else if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
                throw new SSLException("a record is too large");
            }
            boolean stepped = shakeHands(result.getHandshakeStatus());
            if (!stepped && (result.bytesConsumed() == 0 || !cipher.hasRemaining())) {
                return true;
            }
        }
    }

    /** Does what the engine asks for, until it needs the peer's bytes. Says whether there was anything. */
    private boolean shakeHands(HandshakeStatus first) throws SSLException {
        HandshakeStatus step = first;
        boolean stepped = false;
        for (; step == HandshakeStatus.NEED_TASK || step == HandshakeStatus.NEED_WRAP; stepped = true) {
            if (step == HandshakeStatus.NEED_TASK) {
                for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                    task.run();
                }
                step = engine.getHandshakeStatus();
            } else {
                SSLEngineResult result = sendEnginesOwn();
                if (result.getStatus() != SSLEngineResult.Status.OK) {
                    throw new SSLException("the handshake was broken off");
                }
                step = result.getHandshakeStatus();
            }
        }
        established |= step == HandshakeStatus.FINISHED;
        return stepped;
    }

    private SSLEngineResult sendEnginesOwn() throws SSLException {
        ByteBuffer cipher = buffers.get().cipherOut.clear();
        SSLEngineResult result = engine.wrap(ByteBuffer.wrap(NO_BYTES), cipher);
        send();
        return result;
    }

    /**
     * Takes all of the bytes, which must be no more than {@link SocketBuffers#plainOut} holds.
     *
     * @return false if the socket is full, until {@link Owner#drained}, or if the connection is ending
     */
    public boolean write(ByteBuffer plain) {
        if (closed) {
            return false;
        }
        ByteBuffer cipher = buffers.get().cipherOut.clear();
        try {
            while (plain.hasRemaining()) {
                SSLEngineResult result = engine.wrap(plain, cipher);
                if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                    channel.close();
                    return false;
                } else if (result.bytesProduced() == 0) {
                    throw new SSLException("cannot encrypt: " + result);
                }
            }
        } catch (SSLException e) {
            owner().failed(e);
            return false;
        }
        return send();
    }

    /** Sends what has been put into {@link SocketBuffers#cipherOut}. */
    private boolean send() {
        ByteBuffer cipher = buffers.get().cipherOut.flip();
        hook.countWritten(cipher.remaining());
        // Once it is closed, its number may be another connection's.
        if (socket != null && pendingWrites == 0 && cipher.hasRemaining() && socket.isOpen()) {
            try {
                cipher.position(socket.sendAddress(buffers.get().cipherOutAddress, 0, cipher.limit()));
            } catch (IOException e) {
                channel.close();
                return false;
            }
        }
        return cipher.hasRemaining() ? sendLater(cipher) : pendingWrites == 0;
    }

    /** Netty keeps a copy, and waits for room. */
    private boolean sendLater(ByteBuffer cipher) {
        ChannelFuture written = channel.writeAndFlush(
                channel.alloc().directBuffer(cipher.remaining()).writeBytes(cipher));
        if (written.isSuccess()) {
            return true;
        }
        pendingWrites++;
        // After a failure it stays blocked, and the channel closes.
        written.addListener(done -> {
            if (done.isSuccess() && --pendingWrites == 0) {
                if (closed) {
                    channel.close();
                } else {
                    owner().drained();
                }
            }
        });
        return false;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (!closed) {
            owner().failed(failure);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!closed) {
            endEngine();
            owner().closedByPeer();
        }
    }

    /** What has been written still goes out, if the peer takes it soon. The owner hears nothing more. */
    void close() {
        if (closed) {
            return;
        }
        if (channel.isActive() && channel.isRegistered()) {
            sayGoodbye();
        }
        endEngine();
        if (!channel.isRegistered()) {
            channel.unsafe().closeForcibly();
        } else if (pendingWrites == 0) {
            channel.close();
        } else {
            channel.eventLoop().schedule(() -> channel.close(), CLOSE_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** After a failed handshake, this is the alert that tells the peer why. */
    private void sayGoodbye() {
        try {
            engine.closeOutbound();
            sendEnginesOwn();
        } catch (SSLException alreadyFailed) {
            // The end of the stream says as much.
        }
    }

    private void endEngine() {
        if (!closed) {
            closed = true;
            ReferenceCountUtil.release(engine);
        }
    }

    /** Has each read land in the loop's buffer, behind what the last one left of a record. */
    private final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        @SuppressWarnings("deprecation") // Netty's interface requires it.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return SocketBuffers.BYTES;
                }

                @Override
                public ByteBuf allocate(ByteBufAllocator unused) {
                    ByteBuf into = buffers.get().received.retain().clear();
                    return partBytes == 0 ? into : into.writeBytes(partOfRecord, 0, partBytes);
                }
            };
        }
    }
}
