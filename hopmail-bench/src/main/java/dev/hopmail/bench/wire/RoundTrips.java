package dev.hopmail.bench.wire;

import dev.hopmail.runtime.Clocks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times bare TCP round trips to other machines, and answers theirs. One thread does it all, with no TLS and no fault
 * in between, so the times are those of the network and of waiting for a core.
 */
public final class RoundTrips implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoundTrips.class);
    private static final long GAP_MILLIS = 10;

    private record Trip(long wallMicros, long micros) {}

    /** A ping is the time at which it left, and may arrive in pieces. */
    private record Line(ByteBuffer ping, boolean dialled) {
        Line(boolean dialled) {
            this(ByteBuffer.allocate(Long.BYTES), dialled);
        }
    }

    private final Selector selector = Selector.open();
    private final ServerSocketChannel listener = ServerSocketChannel.open();
    private final List<Trip> trips = new ArrayList<>();

    /** Listens at once, so that peers may start in any order. */
    public RoundTrips(InetSocketAddress own) throws IOException {
        try {
            listener.bind(own, 1024).configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        } catch (IOException e) {
            close();
            throw new IOException("cannot listen on " + own + ": " + e.getMessage(), e);
        }
    }

    /** Pings the peers in turn, 100 times a second in all, until it is closed. */
    public void start(List<InetSocketAddress> peers) {
        Thread.ofPlatform().name("round-trips").daemon().start(() -> {
            try {
                run(peers);
            } catch (IOException | ClosedSelectorException e) {
                LOG.debug("no more round trips", e);
            }
        });
    }

    private void run(List<InetSocketAddress> peers) throws IOException {
        SocketChannel[] lines = new SocketChannel[peers.size()];
        for (int turn = 0; ; turn = (turn + 1) % lines.length) {
            try {
                if (lines[turn] == null || !lines[turn].isOpen()) {
                    lines[turn] = SocketChannel.open();
                    SelectionKey key = watch(lines[turn], true);
                    key.interestOps(
                            lines[turn].connect(peers.get(turn)) ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT);
                } else if (lines[turn].isConnected()) {
                    send(lines[turn], ByteBuffer.allocate(Long.BYTES).putLong(System.nanoTime()));
                }
            } catch (IOException e) {
                LOG.debug("cannot ping {}", peers.get(turn), e);
                lines[turn].close();
            }
            long next = System.nanoTime() + GAP_MILLIS * 1_000_000;
            for (long left = GAP_MILLIS; left > 0; left = (next - System.nanoTime()) / 1_000_000) {
                selector.select(this::serve, left);
            }
        }
    }

    private SelectionKey watch(SocketChannel socket, boolean dialled) throws IOException {
        return socket.setOption(StandardSocketOptions.TCP_NODELAY, true)
                .configureBlocking(false)
                .register(selector, SelectionKey.OP_READ, new Line(dialled));
    }

    private void serve(SelectionKey key) {
        try {
            if (key.channel() instanceof SocketChannel socket) {
                serve(key, socket);
            } else {
                for (SocketChannel socket = listener.accept(); socket != null; socket = listener.accept()) {
                    watch(socket, false);
                }
            }
        } catch (IOException e) {
            LOG.debug("a line for round trips has failed", e);
        }
    }

    private void serve(SelectionKey key, SocketChannel socket) throws IOException {
        Line line = (Line) key.attachment();
        try {
            if (key.isConnectable()) {
                key.interestOps(socket.finishConnect() ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT);
            } else if (socket.read(line.ping) < 0) {
                socket.close();
            } else if (!line.ping.hasRemaining()) {
                if (line.dialled) {
                    note((System.nanoTime() - line.ping.getLong(0)) / 1_000);
                } else {
                    send(socket, line.ping);
                }
                line.ping.clear();
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    private static void send(SocketChannel socket, ByteBuffer ping) throws IOException {
        if (socket.write(ping.flip()) < Long.BYTES) {
            throw new IOException("its peer has long read nothing");
        }
    }

    private synchronized void note(long micros) {
        trips.add(new Trip(Clocks.trueMicros() - micros, micros));
    }

    /** Gives the microseconds of each round trip that began between those wall-clock times. */
    public synchronized void between(long fromWallMicros, long toWallMicros, LongConsumer each) {
        trips.stream()
                .filter(trip -> trip.wallMicros >= fromWallMicros && trip.wallMicros < toWallMicros)
                .forEach(trip -> each.accept(trip.micros));
    }

    @Override
    public void close() throws IOException {
        List<SelectionKey> keys = List.copyOf(selector.keys());
        selector.close();
        listener.close();
        for (SelectionKey key : keys) {
            key.channel().close();
        }
    }
}
