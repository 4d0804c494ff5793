package dev.hopmail.core.group;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.log.Overflowing;
import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs a snapshot's items into chunks, and unpacks them.
 *
 * <pre>chunk = format version (1 byte), items</pre>
 *
 * <p>The format is the lowest that holds the items so far.
 */
public final class Chunks<T> implements Iterator<byte[]>, Overflowing {
    // A burst of chunks outlives young collections. At this size the collector leaves them in place and does not copy
    // them.
    private static final int CHUNK_BYTES = 1_800 << 10;

    private final Codec<T> codec;
    private final int pulledBytes;
    private final Iterator<? extends T> items;
    // Roomy, since an array that it outgrew would keep its chunks from the young collections.
    private final ArrayDeque<byte[]> ready = new ArrayDeque<>(1024);
    private Out open = new Out(4096);
    private long readyBytes;
    private int format = Codec.FIRST_LEVEL;
    private int level = Codec.FORMAT;
    private LongSupplier room = () -> Long.MAX_VALUE;
    private @Nullable Consumer<byte[]> overflow;

    /** Items are pulled only as chunks are, about {@code pulledBytes} of them for each. */
    public Chunks(Class<T> type, int pulledBytes, Iterator<? extends T> items) {
        this.pulledBytes = pulledBytes;
        this.codec = Codec.of(type);
        this.items = items;
    }

    /** Sets how many bytes of chunks may wait to be pulled. */
    public Chunks<T> keepingAtMost(LongSupplier bytes) {
        room = bytes;
        return this;
    }

    /** Sets the format that no item can be newer than. */
    void within(int newest) {
        level = newest;
    }

    @Override
    public void overflowTo(Consumer<byte[]> sink) {
        overflow = sink;
    }

    /** Encodes an item now, ahead of its turn, because it is about to change. */
    public void add(T item) {
        int start = open.size();
        if (start == 0) {
            open.useFormat(format);
            open.writeByte(format);
        }
        codec.write(open, item);
        if (open.wanted() > format) {
            format = open.wanted();
            Invariant.atMost("a state has nothing newer than its entries", format, level);
            open.resize(start);
            if (start > 0) {
                close();
            }
            add(item);
        } else if (open.size() >= CHUNK_BYTES) {
            close();
        }
    }

    private void close() {
        ready.add(open.toBytes());
        readyBytes += open.size();
        open = open.size() > 2 * CHUNK_BYTES ? new Out(4096) : open;
        open.clear();
        while (overflow != null && ready.size() > 1 && readyBytes > room.getAsLong()) {
            overflow.accept(take());
        }
    }

    private byte[] take() {
        readyBytes -= ready.element().length;
        return ready.remove();
    }

    @Override
    public boolean hasNext() {
        while (ready.isEmpty() && open.size() < pulledBytes && items.hasNext()) {
            add(items.next());
        }
        if (ready.isEmpty() && open.size() > 0) {
            close();
        }
        return !ready.isEmpty();
    }

    @Override
    public byte[] next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return take();
    }

    public static <T> void unpack(Class<T> type, byte[] chunk, Consumer<T> consumer) {
        In in = new In(chunk);
        in.readFormat();
        Codec<T> codec = Codec.of(type);
        while (in.hasMore()) {
            consumer.accept(codec.read(in));
        }
    }
}
