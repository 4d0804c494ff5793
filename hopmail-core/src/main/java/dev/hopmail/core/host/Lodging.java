package dev.hopmail.core.host;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes guests of the working copies that a host is sent, if its heap has room for them. A large one is decoded apart,
 * since that could keep the host's thread from its heartbeats until the host was declared down.
 */
final class Lodging {
    private static final long HOST_BYTES = 8 << 20;
    private static final int GUEST_BYTES = 600;
    // A key's string, its value's header and their entry in a map.
    private static final int ITEM_BYTES = 100;

    /** A copy that is on its way, or has been refused and not yet evicted. */
    private static final class Incoming {
        /** Null once it is whole or refused. */
        @Nullable
        Out joined;

        long reserved;
        final List<DepotFrame> deferred = new ArrayList<>();
    }

    private final Executor hostThread;
    private final Handlers handlers;
    private final Consumer<HostFrame> depot;
    private final BiConsumer<Guest, List<DepotFrame>> onLoaded;
    private final LongSupplier heapOfTurns;
    private final Long2ObjectHashMap<Incoming> incoming = new Long2ObjectHashMap<>();
    // The next steps of copies whose room is reserved, but still taken by turns. Those get no more of it, so this ends.
    private final ArrayDeque<Runnable> awaitingTurns = new ArrayDeque<>();
    // Only the host's thread writes it.
    private volatile long usedBytes;

    /** {@code onLoaded} gets each guest, with the frames that came for it while it was decoded. */
    Lodging(
            Executor hostThread,
            Handlers handlers,
            Consumer<HostFrame> depot,
            BiConsumer<Guest, List<DepotFrame>> onLoaded,
            LongSupplier heapOfTurns) {
        this.hostThread = hostThread;
        this.handlers = handlers;
        this.depot = depot;
        this.onLoaded = onLoaded;
        this.heapOfTurns = heapOfTurns;
    }

    /** From any thread. */
    long usedBytes() {
        return usedBytes;
    }

    private void use(long bytes) {
        if (bytes != 0) {
            usedBytes = usedBytes() + bytes;
        }
    }

    void take(DepotFrame.Load load) {
        long attachment = load.attachment();
        Slice piece = load.piece();
        if (piece.length() == load.wholeBytes()) {
            if (!fits(peakBytes(piece))) {
                depot.accept(new HostFrame.NoRoom(attachment));
                return;
            } else if (fitsBesideTurns(peakBytes(piece))) {
                lodge(decode(attachment, piece), List.of());
                return;
            }
        }
        Incoming copy = incoming.get(attachment);
        if (copy == null) {
            copy = new Incoming();
            incoming.put(attachment, copy);
            copy.joined = reserve(attachment, copy, 2L * load.wholeBytes()) ? new Out(piece.length()) : null;
        }
        Out joined = copy.joined;
        if (joined == null) {
            return;
        }
        joined.writeRaw(piece.array(), piece.from(), piece.length());
        if (joined.size() < load.wholeBytes()) {
            afterTurns(attachment, copy, taking -> {
                if (taking.joined != null) {
                    taking.joined.reserve(load.wholeBytes() - taking.joined.size());
                    depot.accept(new HostFrame.TookPiece(attachment));
                }
            });
            return;
        }
        copy.joined = null;
        Slice whole = new Slice(joined.array(), 0, joined.size());
        if (reserve(attachment, copy, peakBytes(whole))) {
            afterTurns(attachment, copy, taking -> decodeApart(attachment, taking, whole));
        }
    }

    private void afterTurns(long attachment, Incoming copy, Consumer<Incoming> step) {
        awaitingTurns.add(() -> {
            if (copy.equals(incoming.get(attachment))) {
                step.accept(copy);
            }
        });
        proceed();
    }

    /** Called in each burst. */
    void proceed() {
        while (!awaitingTurns.isEmpty() && fitsBesideTurns(0)) {
            awaitingTurns.remove().run();
        }
    }

    private void decodeApart(long attachment, Incoming copy, Slice whole) {
        // From here an eviction does not free it.
        long reserved = copy.reserved;
        copy.reserved = 0;
        handlers.execute(() -> {
            Guest guest = decode(attachment, whole);
            hostThread.execute(() -> {
                use(-reserved);
                if (incoming.remove(attachment, copy)) {
                    lodge(guest, copy.deferred);
                }
            });
        });
    }

    private static Guest decode(long attachment, Slice whole) {
        return new Guest(attachment, Codec.of(WorkingCopy.class).decode(whole, Codec.FORMAT));
    }

    /** While it is decoded, everything is there twice. */
    private static long peakBytes(Slice whole) {
        return GUEST_BYTES + 2 * (whole.length() + (long) ITEM_BYTES * WorkingCopy.valueCount(whole));
    }

    /** Replaces what is reserved for that copy, or refuses the copy. */
    private boolean reserve(long attachment, Incoming copy, long bytes) {
        use(-copy.reserved);
        boolean fits = fits(bytes);
        copy.reserved = fits ? bytes : 0;
        use(copy.reserved);
        if (!fits) {
            depot.accept(new HostFrame.NoRoom(attachment));
        }
        return fits;
    }

    /** Turns leave a sixteenth, so a small agent whose turn was abandoned can be loaded again at once. */
    private boolean fitsBesideTurns(long bytes) {
        return usedBytes + bytes + heapOfTurns.getAsLong() <= handlers.heapBytes() / 32 * 31;
    }

    /** An eighth is left for mail, handlers and the collector. */
    private boolean fits(long bytes) {
        return usedBytes + bytes <= handlers.heapBytes() / 8 * 7 - HOST_BYTES;
    }

    private void lodge(Guest guest, List<DepotFrame> deferred) {
        measure(guest);
        onLoaded.accept(guest, deferred);
    }

    /** Measures a guest whose job has ended, and says whether it has grown past the heap's room. */
    boolean outgrown(Guest guest) {
        long before = guest.heapBytes;
        measure(guest);
        return guest.heapBytes > before && !fits(0);
    }

    private void measure(Guest guest) {
        long bytes = GUEST_BYTES + guest.memory.bytes() + (long) ITEM_BYTES * guest.memory.items();
        use(bytes - guest.heapBytes);
        guest.heapBytes = bytes;
    }

    /** Empties it, since queues may refer to it for a while yet. */
    void left(Guest guest) {
        guest.memory.clear();
        use(-guest.heapBytes);
        guest.heapBytes = 0;
    }

    /** Keeps a frame for an attachment that is not a guest yet, and says whether it did. */
    boolean defers(long attachment, DepotFrame frame) {
        Incoming copy = incoming.isEmpty() ? null : incoming.get(attachment);
        return copy != null && copy.deferred.add(frame);
    }

    void evict(long attachment) {
        Incoming copy = incoming.remove(attachment);
        use(copy == null ? 0 : -copy.reserved);
    }

    /** A new session sends everything again. */
    void evictAll() {
        incoming.values().forEach(copy -> use(-copy.reserved));
        incoming.clear();
        awaitingTurns.clear();
    }
}
