package dev.hopmail.core.group;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.log.Overflowing;
import dev.hopmail.core.node.Invariant;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a group's committed entries add up to: its service's state and its cut number. Members and backups replay into it.
 *
 * <pre>snapshot = heading, the service's chunks
 * heading = 254 (1 byte), format version (1 byte), cut number (varint), from format 7 on revocations (varint)</pre>
 *
 * <p>A snapshot without a heading has cut number 0.
 */
public final class GroupState {
    // No service's chunk starts with it.
    private static final int HEADING = 254;

    private final Service<?> service;
    private long cut;
    private int format;
    private int revocations;

    public GroupState(Service<?> service) {
        this.service = service;
    }

    public Service<?> service() {
        return service;
    }

    /** That of the last entry applied. */
    public long cut() {
        return cut;
    }

    /** The newest of any entry in this state, or 0. */
    public int format() {
        return format;
    }

    /** The most that the leader of any entry knew of. */
    int revocations() {
        return revocations;
    }

    public void apply(Slice entry) {
        In in = entry.in();
        EntryHeader header = EntryHeader.read(in);
        Invariant.atMost("a log's cut numbers never fall", cut, header.cut());
        cut = header.cut();
        format = Math.max(format, header.format());
        revocations = Math.max(revocations, header.revocations());
        service.beginEntry(header);
        service.applyAll(in, header.micros());
    }

    /**
     * As {@code StateMachine.snapshot}.
     *
     * @param keptBytes as {@link Chunks#keepingAtMost}
     */
    public Iterator<byte[]> snapshot(int stepBytes, LongSupplier keptBytes) {
        Iterator<byte[]> source = service.snapshot(stepBytes);
        int level = Math.max(format, Codec.FIRST_LEVEL);
        if (source instanceof Chunks<?> chunks) {
            chunks.keepingAtMost(keptBytes).within(level);
        }
        return new Headed(heading(cut, level, revocations), source);
    }

    /** The first chunk of a snapshot with that cut number, of entries up to that level. */
    public static byte[] heading(long cut, int level) {
        return heading(cut, level, 0);
    }

    private static byte[] heading(long cut, int level, int revocations) {
        Out out = new Out(16);
        out.writeByte(HEADING);
        out.writeByte(level);
        out.writeLong(cut);
        if (level >= EntryHeader.REVOCATIONS_LEVEL) {
            out.writeInt(revocations);
        }
        return out.toBytes();
    }

    public void clear() {
        cut = 0;
        format = 0;
        revocations = 0;
        service.clear();
    }

    /** Takes a snapshot's chunks, in order. */
    public void restore(byte[] chunk) {
        In in = new In(chunk);
        if (in.readByte() == HEADING) {
            format = in.readFormat();
            cut = in.readLong();
            revocations = format < EntryHeader.REVOCATIONS_LEVEL ? 0 : in.readInt();
        } else {
            service.restore(chunk);
        }
    }

    /** The log pulls the heading before it applies another entry, so nothing overflows ahead of it. */
    private static final class Headed implements Iterator<byte[]>, Overflowing {
        private final Iterator<byte[]> rest;
        private byte @Nullable [] heading;

        Headed(byte[] heading, Iterator<byte[]> rest) {
            this.heading = heading;
            this.rest = rest;
        }

        @Override
        public void overflowTo(Consumer<byte[]> sink) {
            if (rest instanceof Overflowing ahead) {
                ahead.overflowTo(sink);
            }
        }

        @Override
        public boolean hasNext() {
            return heading != null || rest.hasNext();
        }

        @Override
        public byte[] next() {
            byte[] first = heading;
            heading = null;
            return first != null ? first : rest.next();
        }
    }
}
