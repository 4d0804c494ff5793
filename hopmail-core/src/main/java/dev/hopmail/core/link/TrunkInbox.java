package dev.hopmail.core.link;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.link.TrunkFrame.Carriage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Circuits' frames on their way to one thread, from any. Their bytes are copied into blocks that are used again. The
 * circuits' windows bound what waits here.
 */
final class TrunkInbox {
    interface Taker {
        /** The frame is valid only during the call. */
        void take(String server, TrunkFrame.OfCircuit frame, long waitNanos);
    }

    private static final int BLOCK_BYTES = 33 << 10;
    private static final int MOST_SPARE_BLOCKS = 128;

    private record Item(String server, TrunkFrame.OfCircuit frame, long waitNanos) {}

    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();
    private List<Item> items = new ArrayList<>();
    private List<byte[]> blocks = new ArrayList<>();
    private int filled;

    /** Says whether nothing else was waiting. */
    synchronized boolean add(String server, TrunkFrame.OfCircuit frame, long waitNanos) {
        items.add(new Item(
                server, frame instanceof Carriage carriage ? carriage.with(copy(carriage.bytes())) : frame, waitNanos));
        return items.size() == 1;
    }

    private Slice copy(Slice bytes) {
        if (bytes.length() > BLOCK_BYTES) {
            return bytes.copy();
        }
        if (blocks.isEmpty() || bytes.length() > BLOCK_BYTES - filled) {
            blocks.add(spare.isEmpty() ? new byte[BLOCK_BYTES] : spare.pop());
            filled = 0;
        }
        Slice copy = bytes.copyTo(blocks.getLast(), filled);
        filled += bytes.length();
        return copy;
    }

    /** Lets go of a quarter of its spare blocks, so that a burst's do not stay for ever. */
    synchronized void trim() {
        for (int left = spare.size() / 4; left > 0; left--) {
            spare.removeLast();
        }
    }

    /** Hands over all that waits, in order. Only on its own thread. */
    void drain(Taker taker) {
        List<Item> taken;
        List<byte[]> used;
        synchronized (this) {
            taken = items;
            used = blocks;
            items = new ArrayList<>();
            blocks = new ArrayList<>();
        }
        for (Item item : taken) {
            taker.take(item.server, item.frame, item.waitNanos);
        }
        synchronized (this) {
            for (int i = 0; i < used.size() && spare.size() < MOST_SPARE_BLOCKS; i++) {
                spare.push(used.get(i));
            }
        }
    }
}
