package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;

/** A letter's {@link Content}, or a whole notice, where it lies encoded in some array. One object stands for many in turn. */
public final class EncodedContent {
    private static final byte[] EMPTY = {};
    private static final int USUAL_FRAMING_BYTES = 128;

    byte[] array = EMPTY;
    int from;
    int length;
    int bytes;
    int footprint;

    public static EncodedContent of(Content content) {
        Out out = new Out(content.bytes() + USUAL_FRAMING_BYTES);
        StoredEntry.CONTENTS.write(out, content);
        return new EncodedContent().set(out.array(), 0, out.size(), content.bytes(), content.footprint());
    }

    static EncodedContent of(Entry.Notice notice) {
        byte[] encoded = Codec.of(Entry.class).encode(notice);
        return new EncodedContent().set(encoded, 0, encoded.length, notice.bytes(), (int) notice.footprint());
    }

    /**
     * Its text must be well-formed, or a member that has decoded it could cut a parcel into other bytes than one that has
     * not. The last two are its entry's {@link Entry#bytes} and {@link Entry#footprint}.
     */
    @SuppressWarnings("ReferenceEquality") // The very same array, not an equal one.
    public EncodedContent set(byte[] source, int start, int end, int payloadBytes, int entryFootprint) {
        // Storing a reference into a long-lived object costs a memory fence.
        if (array != source) {
            array = source;
        }
        from = start;
        length = end - start;
        bytes = payloadBytes;
        footprint = entryFootprint;
        return this;
    }
}
