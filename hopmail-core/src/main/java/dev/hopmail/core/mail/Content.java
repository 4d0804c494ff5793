package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.Footprint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a letter says. A depot has no need to read that, and most letters are gone in milliseconds, so at first it only
 * borrows the bytes of the turn that sent it. See {@link Loans} for those that stay.
 *
 * <pre>content = payload's kind, payload's bytes, nullable traceparent</pre>
 */
@CodedBy(Content.Coder.class)
public final class Content {
    private static final byte[] NOT_BORROWED = {};
    private static final int NO_TRACEPARENT = -1;

    private final int bytes;
    private final int footprint;

    // While it is borrowed.
    private byte[] source = NOT_BORROWED;
    private int from;
    private int length;
    private Loans.@Nullable Lot lot;

    // Once it is not.
    private @Nullable Payload payload;
    private @Nullable String traceparent;

    public Content(Payload payload, @Nullable String traceparent) {
        this.payload = payload;
        this.traceparent = traceparent;
        this.bytes = payload.bytes().length;
        this.footprint =
                footprint(payload.kind().length(), bytes, traceparent == null ? NO_TRACEPARENT : traceparent.length());
    }

    private static int footprint(int kindChars, int bytes, int traceparentChars) {
        return (int) Footprint.ofPayload(kindChars, bytes)
                + (traceparentChars == NO_TRACEPARENT ? 0 : Footprint.ITEM + traceparentChars);
    }

    /**
     * Borrows a range of an array that will never change. Its text must be ASCII, or a member that has decoded it
     * could cut a parcel into other bytes than one that has not.
     */
    Content(byte[] source, int from, int length, Loans.Lot lot) {
        this.lot = lot;

        this.source = source;
        this.from = from;
        this.length = length;
        In in = new In(source, from, length);
        int kindChars = skip(in);
        this.bytes = skip(in);
        this.footprint = footprint(kindChars, bytes, in.readBoolean() ? skip(in) : NO_TRACEPARENT);
    }

    /** Gives the length of what it passes over. */
    private static int skip(In in) {
        int from = in.skipBytes();
        return in.position() - from;
    }

    public Payload payload() {
        if (payload == null) {
            In in = new In(source, from, length);
            payload = readPayload(in);
            traceparent = readTraceparent(in);
            source = NOT_BORROWED;
        }
        return payload;
    }

    public @Nullable String traceparent() {
        payload();
        return traceparent;
    }

    /** The length of its payload. */
    public int bytes() {
        return bytes;
    }

    long footprint() {
        return footprint;
    }

    /** Says that its letter has left the depot's state, which spares it a copy. It can still be read. */
    public void release() {
        if (lot != null) {
            lot.returned();
            lot = null;
        }
    }

    void stopBorrowing() {
        if (lot != null) {
            payload();
            release();
        }
    }

    private static Payload readPayload(In in) {
        return new Payload(in.readString(), in.readBytes());
    }

    private static @Nullable String readTraceparent(In in) {
        return in.readBoolean() ? in.readString() : null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Content that
                && payload().equals(that.payload())
                && Objects.equals(traceparent(), that.traceparent());
    }

    @Override
    public int hashCode() {
        return payload().hashCode();
    }

    @Override
    public String toString() {
        return bytes + "B";
    }

    /** Writes the same bytes in either state. */
    public static final class Coder extends Codec<Content> {
        @Override
        public void write(Out out, Content content) {
            if (content.payload == null) {
                out.writeRaw(content.source, content.from, content.length);
                return;
            }
            out.writeString(content.payload.kind());
            out.writeBytes(content.payload.bytes());
            out.writeBoolean(content.traceparent != null);
            if (content.traceparent != null) {
                out.writeString(content.traceparent);
            }
        }

        @Override
        public Content read(In in) {
            return new Content(readPayload(in), readTraceparent(in));
        }
    }
}
