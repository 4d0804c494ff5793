package dev.hopmail.core.host;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes guests of the working copies that a host is sent, if its heap has room for them. A large one is decoded apart,
 * since that could keep the host's thread from its heartbeats until the host was declared down.
 *
 * <p>A copy that only turns or other loads are in the way of is put off: nothing of it is kept, and it is asked for again once they have left its room.
 */
final class AgentLoader {
    private static final long HOST_BYTES = 8 << 20;
    private static final int GUEST_BYTES = 600;
    // A key's string, its value's header and their entry in a map.
    private static final int ITEM_BYTES = 100;
    private static final long INVITATION_NANOS = 2_000_000_000L;

    /** A copy that is on its way, or has been refused or put off and not yet evicted. */
    private static final class Incoming {
        /** Null once it is whole, refused or put off. */
        @Nullable
        Out joined;

        long reserved;
        final List<DepotFrame> deferred = new ArrayList<>();
    }

    private final Executor hostThread;
    private final Handlers handlers;
    private final Consumer<HostFrame> depot;
    private final BiConsumer<Guest, List<DepotFrame>> onLoaded;
    private final BytePool pool;
    private final BytePool.Account guests;
    private final BytePool.Account loads;
    private final Long2ObjectHashMap<Incoming> incoming = new Long2ObjectHashMap<>();
    // The room that each needs, by attachment, the oldest first.
    private final SequencedMap<Long, Long> putOff = new LinkedHashMap<>();
    // For copies that were asked for again. They come under new attachments, so any copy uses it up.
    private long invitedBytes;
    private long invitedForNanos;
    // Only the host's thread writes it.
    private volatile long awaitedBytes;

    /** {@code onLoaded} gets each guest, with the frames that came for it while it was decoded. */
    AgentLoader(
            Executor hostThread,
            Handlers handlers,
            Consumer<HostFrame> depot,
            BiConsumer<Guest, List<DepotFrame>> onLoaded,
            BytePool pool) {
        this.hostThread = hostThread;
        this.handlers = handlers;
        this.depot = depot;
        this.onLoaded = onLoaded;
        this.pool = pool;
        this.guests = pool.account("agents");
        this.loads = pool.account("loads");
    }

    /** The one pool of a host with that heap, which its agents, loads, turns and readings share. */
    static BytePool poolOf(Handlers handlers) {
        return new BytePool(() -> handlers.heapBytes() - handlers.runtimeBytes());
    }

    /** From any thread. */
    long usedBytes() {
        return guests.held() + loads.held();
    }

    /** Without the copies that are being loaded. */
    long guestsBytes() {
        return guests.held();
    }

    /** The room that new turns must leave, or steady ones could put a copy off for ever. From any thread. */
    long awaitedBytes() {
        return awaitedBytes;
    }

    void take(DepotFrame.Load load) {
        long attachment = load.attachment();
        Slice piece = load.piece();
        if (piece.length() == load.wholeBytes()) {
            if (admit(attachment, peakBytes(piece), 0)) {
                lodge(decode(attachment, piece), List.of());
            }
            return;
        }
        // Even of a copy that is put off, since the depot measures the line by it.
        depot.accept(new HostFrame.TookPiece(attachment));
        Incoming copy = incoming.get(attachment);
        if (copy == null) {
            copy = new Incoming();
            incoming.put(attachment, copy);
            copy.joined = reserve(attachment, copy, 2L * load.wholeBytes()) ? new Out(load.wholeBytes()) : null;
        }
        Out joined = copy.joined;
        if (joined == null) {
            return;
        }
        joined.writeRaw(piece.array(), piece.from(), piece.length());
        if (joined.size() < load.wholeBytes()) {
            return;
        }
        copy.joined = null;
        Slice whole = Slice.of(joined.array());
        if (reserve(attachment, copy, peakBytes(whole))) {
            decodeApart(attachment, copy, whole);
        }
    }

    /** Called in each burst. Asks again for the copies that have room now. */
    void proceed() {
        while (!putOff.isEmpty() && mayInvite(putOff.firstEntry().getValue())) {
            Map.Entry<Long, Long> first = putOff.pollFirstEntry();
            invitedBytes += first.getValue();
            invitedForNanos = 0;
            depot.accept(new HostFrame.Reload(first.getKey()));
        }
        long awaited =
                invitedBytes + (putOff.isEmpty() ? 0 : putOff.firstEntry().getValue());
        if (awaited != awaitedBytes) {
            awaitedBytes = awaited;
        }
    }

    /** One for which guests have left no room meanwhile is asked for too, and then refused. */
    private boolean mayInvite(long bytes) {
        return fits(invitedBytes + bytes) ? fitsBesideTurns(invitedBytes + bytes) : invitedBytes + loads.held() == 0;
    }

    /** A copy that was asked for may never come, since its agent may have moved. One that is coming has yet to get its keys' room. */
    void beat() {
        boolean coming = incoming.values().stream().anyMatch(copy -> copy.joined != null);
        invitedForNanos = coming ? 0 : invitedForNanos + HostFrame.Beat.INTERVAL_NANOS;
        if (invitedForNanos > INVITATION_NANOS) {
            invitedBytes = 0;
        }
    }

    private void decodeApart(long attachment, Incoming copy, Slice whole) {
        // From here an eviction does not free it.
        long reserved = copy.reserved;
        copy.reserved = 0;
        handlers.execute(() -> {
            Guest guest = decode(attachment, whole);
            hostThread.execute(() -> {
                loads.add(-reserved);
                if (incoming.remove(attachment, copy)) {
                    lodge(guest, copy.deferred);
                }
            });
        });
    }

    private static Guest decode(long attachment, Slice whole) {
        return new Guest(attachment, Labelled.decode(Codec.of(WorkingCopy.class), whole, Codec.FIRST_LEVEL));
    }

    /** While it is decoded, everything is there twice. */
    private static long peakBytes(Slice whole) {
        return GUEST_BYTES + 2 * (whole.length() + ITEM_BYTES * WorkingCopy.items(whole));
    }

    /** Replaces what is reserved for that copy, if it is admitted. */
    private boolean reserve(long attachment, Incoming copy, long bytes) {
        loads.add(-copy.reserved);
        boolean admitted = admit(attachment, bytes, copy.reserved);
        copy.reserved = admitted ? bytes : 0;
        loads.add(copy.reserved);
        return admitted;
    }

    /** Says whether a copy may take that room now. Otherwise it is refused or put off. */
    private boolean admit(long attachment, long bytes, long admittedBefore) {
        if (!fits(bytes - loads.held())) {
            depot.accept(new HostFrame.NoRoom(attachment));
            return false;
        }
        if (!fits(bytes) || !fitsBesideTurns(bytes)) {
            putOff.put(attachment, bytes);
            return false;
        }
        invitedBytes = Math.max(0, invitedBytes - (bytes - admittedBefore));
        return true;
    }

    /** Turns leave a sixteenth, so a small agent whose turn was abandoned can be loaded again at once. */
    private boolean fitsBesideTurns(long bytes) {
        return bytes <= pool.free() - handlers.heapBytes() / 32;
    }

    /** An eighth is left for mail, handlers and the collector. */
    private boolean fits(long bytes) {
        return usedBytes() + bytes <= handlers.heapBytes() / 8 * 7 - HOST_BYTES;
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
        if (bytes != guest.heapBytes) {
            guests.add(bytes - guest.heapBytes);
            guest.heapBytes = bytes;
        }
    }

    /** Empties it, since queues may refer to it for a while yet. */
    void left(Guest guest) {
        guest.memory.clear();
        guests.add(-guest.heapBytes);
        guest.heapBytes = 0;
    }

    /** Keeps a frame for an attachment that is not a guest yet, and says whether it did. */
    boolean defers(long attachment, DepotFrame frame) {
        Incoming copy = incoming.isEmpty() ? null : incoming.get(attachment);
        return copy != null && copy.deferred.add(frame);
    }

    void evict(long attachment) {
        Incoming copy = incoming.remove(attachment);
        loads.add(copy == null ? 0 : -copy.reserved);
        putOff.remove(attachment);
    }

    /** A new session sends everything again. */
    void evictAll() {
        incoming.values().forEach(copy -> loads.add(-copy.reserved));
        incoming.clear();
        putOff.clear();
    }
}
