package dev.hopmail.runtime.fault;

import dev.hopmail.runtime.net.Conduit;
import dev.hopmail.runtime.net.TlsConnection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands between one link and its socket, and makes the stream behave as TCP's does on a bad network: late, stalled or
 * slow, but whole and in order. Runs on the link's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers are never cancelled.
final class Impairer implements Conduit {
    private static final long MILLI = 1_000_000;
    private static final long MIN_RETRANSMIT_NANOS = 200 * MILLI;
    private static final long CUT_POLL_NANOS = 10 * MILLI;
    private static final int PACKET_BYTES = 1448;
    // TCP, TLS and the greeting each cross the network once.
    private static final int SETUP_TRIPS = 3;
    // Stand-ins for TCP's window: past them the socket is left unread, and the sender backs up.
    private static final int WINDOW_BYTES = 6 << 20;
    private static final int CAPPED_WINDOW_BYTES = 32 << 10;
    // The stand-in for a narrow line's own queue. Loopback stalls on less, since its packets are so large.
    private static final int CAPPED_SOCKET_BYTES = 128 << 10;

    /** Bytes on their way, or with none, the stream's end. */
    private static final class Chunk {
        final @Nullable ByteBuffer bytes;
        long due;

        Chunk(@Nullable ByteBuffer bytes, long due) {
            this.bytes = bytes;
            this.due = due;
        }
    }

    private final Faults faults;
    private final TlsConnection connection;
    private final Channel channel;
    private final String peer;
    private final Receiver receiver;
    private final ArrayDeque<Chunk> inFlight = new ArrayDeque<>();
    private final Throttle inbound;
    private final Throttle outbound;
    private @Nullable Map<Long, Faults.Rule> allRules;
    private List<Faults.Rule> rules = List.of();
    private Impairment.Cut cut = Impairment.Cut.NONE;
    private @Nullable Chunk lostTail;
    private @Nullable String endCause;
    private long inFlightBytes;
    private long wakeAt = Long.MAX_VALUE;
    private boolean socketFull;
    private boolean heard;
    private boolean paused;
    private boolean capped;

    Impairer(Faults faults, TlsConnection connection, String peer, Receiver receiver) {
        this.faults = faults;
        this.connection = connection;
        this.channel = connection.channel();
        this.peer = peer;
        this.receiver = receiver;
        inbound = new Throttle(channel.eventLoop(), this::rules, false, bytes -> {
            receiver.received(bytes);
            adjustWindow();
        });
        outbound = new Throttle(channel.eventLoop(), this::rules, true, this::passOut);
    }

    @SuppressWarnings("ReferenceEquality") // Each change makes a new map.
    private List<Faults.Rule> rules() {
        Map<Long, Faults.Rule> current = faults.rules();
        if (current != allRules) {
            allRules = current;
            rules = current.values().stream()
                    .filter(rule -> rule.peers().contains(peer))
                    .toList();
            cut = rules.stream()
                    .map(rule -> rule.impairment().cut())
                    .max(Comparator.naturalOrder())
                    .orElse(Impairment.Cut.NONE);
            if (capped != rules.stream().anyMatch(rule -> rule.impairment().bitsPerSecond() > 0) && channel.isOpen()) {
                capped = !capped;
                channel.config().setOption(ChannelOption.SO_RCVBUF, capped ? CAPPED_SOCKET_BYTES : WINDOW_BYTES);
            }
        }
        return rules;
    }

    @Override
    public boolean write(ByteBuffer bytes) {
        if ((rules().isEmpty() && outbound.heldBytes() == 0) || !outbound.holdsBack()) {
            socketFull = !connection.write(bytes);
            return !socketFull;
        }
        outbound.offer(bytes);
        return false;
    }

    private void passOut(ByteBuffer bytes) {
        socketFull = !connection.write(bytes);
        // Later, since the write that offered these may not have returned yet.
        channel.eventLoop().execute(this::offerRoom);
    }

    @Override
    public void drained() {
        socketFull = false;
        offerRoom();
    }

    private void offerRoom() {
        if (!socketFull && outbound.heldBytes() == 0) {
            receiver.writable();
        }
    }

    @Override
    public void pause(boolean wanted) {
        paused = wanted;
        adjustWindow();
    }

    @Override
    public void received(ByteBuffer bytes) {
        boolean first = !heard;
        heard = true;
        if (endCause != null) {
            return;
        }
        if (rules().isEmpty() && inFlight.isEmpty()) {
            // Straight on if it can, so that a bench does not measure this class.
            if (inbound.heldBytes() == 0) {
                receiver.received(bytes);
            } else {
                inbound.offer(bytes);
            }
        } else if (cut == Impairment.Cut.LOSE) {
            ended("the peer lost power");
        } else {
            inFlightBytes += bytes.remaining();
            inFlight.add(travel(Throttle.copy(bytes), first ? SETUP_TRIPS : 1));
            release();
        }
    }

    @Override
    public void ended(String cause) {
        if (endCause == null) {
            endCause = cause;
            inFlight.add(travel(null, 1));
            release();
        }
    }

    private Chunk travel(@Nullable ByteBuffer bytes, int trips) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long delay = 0;
        double kept = 1;
        for (Faults.Rule rule : rules()) {
            Impairment impairment = rule.impairment();
            delay += (impairment.delayMicros() + random.nextLong(impairment.jitterMicros() + 1)) * 1_000;
            kept *= 1 - impairment.lossPpm() / 1e6;
        }
        Chunk chunk = new Chunk(bytes, System.nanoTime() + trips * delay);
        // A later packet reveals a loss, and the repeat takes a round trip. A lost last packet waits for the timer.
        long repeat = 2 * delay + MILLI;
        if (lostTail != null) {
            lostTail.due = Math.min(lostTail.due, chunk.due + repeat);
            lostTail = null;
        }
        int packets = bytes == null ? 1 : Math.ceilDiv(bytes.remaining(), PACKET_BYTES);
        if (packets > 1 && random.nextDouble() >= Math.pow(kept, packets - 1)) {
            chunk.due += repeat;
        }
        if (random.nextDouble() >= kept) {
            long timeout = MIN_RETRANSMIT_NANOS + 2 * delay;
            chunk.due += timeout;
            lostTail = chunk;
            for (int repeats = 1; repeats < 8 && random.nextDouble() >= kept; repeats++) {
                chunk.due += timeout << (repeats - 1);
                lostTail = null;
            }
        }
        return chunk;
    }

    private void release() {
        while (!inFlight.isEmpty()) {
            rules();
            Chunk head = inFlight.peek();
            long now = System.nanoTime();
            boolean endIsEarly = head.bytes == null && inbound.heldBytes() > 0;
            long due = cut != Impairment.Cut.NONE || endIsEarly ? now + CUT_POLL_NANOS : head.due;
            if (due > now) {
                wakeBy(due, now);
                break;
            }
            inFlight.remove();
            if (head.bytes == null) {
                receiver.ended(Objects.requireNonNull(endCause));
            } else {
                inFlightBytes -= head.bytes.remaining();
                inbound.offer(head.bytes);
            }
        }
        adjustWindow();
    }

    private void wakeBy(long due, long now) {
        if (due < wakeAt) {
            wakeAt = due;
            channel.eventLoop()
                    .schedule(
                            () -> {
                                if (wakeAt == due) {
                                    wakeAt = Long.MAX_VALUE;
                                    release();
                                }
                            },
                            due - now,
                            TimeUnit.NANOSECONDS);
        }
    }

    private void adjustWindow() {
        boolean open = !paused && inFlightBytes < WINDOW_BYTES && inbound.heldBytes() < CAPPED_WINDOW_BYTES;
        if (open != channel.config().isAutoRead()) {
            channel.config().setAutoRead(open);
        }
    }

    /** Drops whatever is still on its way. */
    @Override
    public void close() {
        endCause = "closed";
        inFlight.clear();
        inbound.clear();
        outbound.clear();
    }
}
