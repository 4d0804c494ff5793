package dev.hopmail.core.link;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Frame;
import java.nio.ByteBuffer;

/**
 * The layout of a link's bytes. Numbers are big-endian.
 *
 * <pre>
 * link       record*
 * record     0, 15 bits of length, a whole frame      with no bytes, a heartbeat
 *            1, 15 bits of length, a fragment         with no bytes, a receipt for fragments
 * fragments  joined, they give: (32 bits of length, a whole frame)*
 * frame      as {@link dev.hopmail.core.codec.Labelled} writes it. A label alone says that its sender has that level
 * </pre>
 */
final class Wire {
    static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    static final int HEADER_BYTES = 2;
    static final int FRAGMENT_FLAG = 0x8000;

    private Wire() {}

    static int header(byte[] bytes, int at) {
        return (bytes[at] & 0xFF) << 8 | (bytes[at + 1] & 0xFF);
    }

    static void putHeader(byte[] bytes, int at, int header) {
        bytes[at] = (byte) (header >>> 8);
        bytes[at + 1] = (byte) header;
    }

    static int length(byte[] bytes, int at) {
        return ByteBuffer.wrap(bytes).getInt(at);
    }

    static void putLength(byte[] bytes, int at, int length) {
        ByteBuffer.wrap(bytes).putInt(at, length);
    }
}
