package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a depot has of one parcel. */
public final class Arriving {
    final int format;
    Position next = Position.START;

    private final ArrayDeque<Slice> parts = new ArrayDeque<>(2);
    /** The start of a part, in an array of that part's length. */
    private @Nullable Out open;

    private long bytes;

    Arriving(int format) {
        this.format = format;
    }

    /** {@code borrow} is for a parcel that lands before the fragment's bytes change. */
    void add(Fragment fragment, boolean borrow) {
        Slice more = fragment.bytes();
        if (open == null) {
            bytes += fragment.partBytes();
            if (borrow && more.length() == fragment.partBytes()) {
                parts.add(more);
                return;
            }
            open = new Out(fragment.partBytes());
        }
        open.writeRaw(more.array(), more.from(), more.length());
        Invariant.check(open.array().length == fragment.partBytes(), "every member cuts a parcel into the same parts");
        if (open.size() == fragment.partBytes()) {
            parts.add(Slice.of(open.array()));
            open = null;
        }
    }

    /** Adding these to a new one makes it the same. They never change. */
    List<Fragment> fragments() {
        List<Fragment> all = new ArrayList<>();
        parts.forEach(part -> all.add(new Fragment(part.length(), part)));
        if (open != null) {
            all.add(new Fragment(open.array().length, new Slice(open.array(), 0, open.size())));
        }
        return all;
    }

    long footprint() {
        return bytes;
    }

    public boolean hasParts() {
        return !parts.isEmpty();
    }

    /** Decodes the next of {@link Cargo#parts} and lets go of it, so that an agent is not held twice while it is built. */
    public <T> T takePart(Class<T> type) {
        Invariant.check(open == null, "a parcel ends with a whole part");
        return Codec.of(type).decode(parts.remove(), format);
    }
}
