package dev.hopmail.core.spool;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a spool's files.
 *
 * <pre>
 * block   "HSP1":4  length:4  checksum:4  body
 * </pre>
 *
 * The length is the body's. The checksum is its CRC-32C, XORed with a hash of the file's name, so that no block counts in another file.
 * A preface is a block that adds to the next one. It counts under another name, so release 0.7.0 passes over it as damage.
 */
final class Blocks {
    private static final int MAGIC = 0x48535031;
    private static final int HEADER_BYTES = 12;
    private static final String PREFACE = "-";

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

    static byte[] frame(String file, ByteBuffer preface, ByteBuffer filled) {
        byte[] first = frame(file + PREFACE, preface);
        byte[] second = frame(file, filled);
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    static <T> Scan<T> scan(String file, byte[] bytes, Function<ByteBuffer, T> decoder) {
        return scanWithPrefaces(file, bytes, (_, body) -> decoder.apply(body));
    }

    /** Goes on behind damage, at the next sound block. The decoder takes that block's preface, if it has one, and its body. */
    static <T> Scan<T> scanWithPrefaces(
            String file, byte[] bytes, BiFunction<@Nullable ByteBuffer, ByteBuffer, T> decoder) {
        List<T> items = new ArrayList<>();
        ByteBuffer all = ByteBuffer.wrap(bytes);
        String prefaces = file + PREFACE;
        int soundBytes = 0;
        int at = 0;
        while (bytes.length - at > HEADER_BYTES) {
            ByteBuffer preface = bodyAt(prefaces, all, at);
            int begin = preface == null ? at : at + HEADER_BYTES + preface.remaining();
            ByteBuffer body = bodyAt(file, all, begin);
            if (body == null) {
                at++;
            } else {
                int end = begin + HEADER_BYTES + body.remaining();
                items.add(decoder.apply(preface, body));
                soundBytes += end - at;
                at = end;
            }
        }
        return new Scan<>(items, soundBytes < bytes.length);
    }

    /** Null unless a sound block begins there. */
    private static @Nullable ByteBuffer bodyAt(String file, ByteBuffer all, int at) {
        int room = all.limit() - at - HEADER_BYTES;
        int length = room > 0 && all.getInt(at) == MAGIC ? all.getInt(at + Integer.BYTES) : 0;
        if (length <= 0 || length > room) {
            return null;
        }
        ByteBuffer body = all.slice(at + HEADER_BYTES, length);
        return all.getInt(at + 2 * Integer.BYTES) == checksum(file, body) ? body : null;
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
