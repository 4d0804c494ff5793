package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.MailHeader;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a depot has of one parcel. Its backlog spills as it grows. */
public final class Arriving {
    final int format;
    final Backlog backlog;
    Position next = Position.START;

    private final ArrayDeque<Slice> parts = new ArrayDeque<>(2);
    /** The start of a part, in an array of that part's length. */
    private @Nullable Out open;

    private boolean openIsMail;
    private long bytes;

    Arriving(int format, MailStore store) {
        this.format = format;
        this.backlog = new Backlog(store);
    }

    /** {@code borrow} is for a parcel that lands before the fragment's bytes change. */
    void add(Fragment fragment, boolean borrow) {
        boolean whole = open == null && fragment.bytes().length() == fragment.partBytes();
        Slice part = whole && (borrow || fragment.mail()) ? fragment.bytes() : join(fragment);
        if (part == null) {
            return;
        }
        if (fragment.mail()) {
            backlog.add(Labelled.decode(Codec.of(Backlog.Piece.class), part, format));
        } else {
            parts.add(part);
            bytes += part.length();
        }
    }

    /** Keeps a copy of the fragment, and gives its part if that is now whole. */
    private @Nullable Slice join(Fragment fragment) {
        Out part = open == null ? new Out(fragment.partBytes()) : open;
        Slice more = fragment.bytes();
        part.writeRaw(more.array(), more.from(), more.length());
        Invariant.check(part.array().length == fragment.partBytes(), "every member cuts a parcel into the same parts");
        open = part.size() < fragment.partBytes() ? part : null;
        openIsMail = fragment.mail();
        return open == null ? Slice.of(part.array()) : null;
    }

    /** Adding these and its backlog to a new one makes it the same. They never change. */
    List<Fragment> fragments() {
        List<Fragment> all = new ArrayList<>();
        parts.forEach(part -> all.add(new Fragment(false, part.length(), part)));
        if (open != null) {
            all.add(new Fragment(openIsMail, open.array().length, new Slice(open.array(), 0, open.size())));
        }
        return all;
    }

    /** Without its backlog, which its store counts. */
    long footprint() {
        return bytes + (open == null ? 0 : open.array().length);
    }

    /** As {@link Backlog#moveTo}. */
    public void moveBacklogTo(MailHeader agent) {
        backlog.moveTo(agent);
    }

    public boolean hasParts() {
        return !parts.isEmpty();
    }

    /** Decodes the next of {@link Cargo#parts} and lets go of it, so that an agent is not held twice while it is built. */
    public <T> T takePart(Class<T> type) {
        Invariant.check(open == null, "a parcel ends with a whole part");
        return Labelled.decode(Codec.of(type), parts.remove(), format);
    }
}
