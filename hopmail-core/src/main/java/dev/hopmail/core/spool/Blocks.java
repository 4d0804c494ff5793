package dev.hopmail.core.spool;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The framing of a spool's files.
 *
 * <pre>
 * block   "HSP1":4  length:4  checksum:4  body
 * </pre>
 *
 * The length is the body's. The checksum is its CRC-32C, XORed with a hash of the file's name, so that no block counts in another file.
 */
final class Blocks {
    private static final int MAGIC = 0x48535031;
    private static final int HEADER_BYTES = 12;

    /** What a file's sound blocks hold, and whether anything else lay among them. */
    record Scan<T>(List<T> items, boolean damaged) {}

    private Blocks() {}

    /** The block of all that has been put into that buffer. */
    static byte[] frame(String file, ByteBuffer filled) {
        ByteBuffer body = filled.flip();
        return ByteBuffer.allocate(HEADER_BYTES + body.remaining())
                .putInt(MAGIC)
                .putInt(body.remaining())
                .putInt(checksum(file, body))
                .put(body)
                .array();
    }

    /** Goes on behind damage, at the next sound block. */
    static <T> Scan<T> scan(String file, byte[] bytes, Function<ByteBuffer, T> decoder) {
        List<T> items = new ArrayList<>();
        ByteBuffer all = ByteBuffer.wrap(bytes);
        int soundBytes = 0;
        int at = 0;
        while (bytes.length - at > HEADER_BYTES) {
            int length = all.getInt(at + Integer.BYTES);
            if (all.getInt(at) == MAGIC
                    && length > 0
                    && length <= bytes.length - at - HEADER_BYTES
                    && all.getInt(at + 2 * Integer.BYTES) == checksum(file, all.slice(at + HEADER_BYTES, length))) {
                items.add(decoder.apply(all.slice(at + HEADER_BYTES, length)));
                soundBytes += HEADER_BYTES + length;
                at += HEADER_BYTES + length;
            } else {
                at++;
            }
        }
        return new Scan<>(items, soundBytes < bytes.length);
    }

    private static int checksum(String file, ByteBuffer body) {
        CRC32C crc = new CRC32C();
        crc.update(body.duplicate());
        return (int) crc.getValue() ^ file.hashCode();
    }

    /** At least what those texts take in a body. */
    static int sizeOf(String... texts) {
        int bytes = 0;
        for (String text : texts) {
            bytes += Integer.BYTES + 3 * text.length();
        }
        return bytes;
    }

    static void putTexts(ByteBuffer body, String... texts) {
        for (String text : texts) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            body.putInt(bytes.length).put(bytes);
        }
    }

    static String getText(ByteBuffer body) {
        byte[] bytes = new byte[body.getInt()];
        body.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
