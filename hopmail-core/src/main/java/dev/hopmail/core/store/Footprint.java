package dev.hopmail.core.store;

import dev.hopmail.api.Payload;
import org.jspecify.annotations.Nullable;

/** Estimates of heap, for a server's memory budget. They err high, and include what a leader keeps beside the state. */
public final class Footprint {
    /** A resident, with its places in indexes and its leader's session, but without its name and its trail. */
    public static final int AGENT = 1_000;
    /** A message, a notice or an effect, without its payload. */
    public static final int ENTRY = 200;
    /** An outbox's queue for one receiver. */
    public static final int QUEUE = 700;
    /** A value, a timer, a lane or one of its slots. */
    public static final int ITEM = 100;
    /** A home's record of a living agent, without the characters of its name and its creator's. */
    public static final int HOME_NAME = 184;
    /** A depot's pointer, or an outside lane. */
    public static final int NAME = 240;

    private static final int REGION = 2 << 20;
    private static final int ARRAY_HEADER = 16;

    private Footprint() {}

    /** What a key in a table takes beyond one byte for each character. A table has half as much again as room. */
    public static int beyondChars(Name key) {
        return key.length() + key.length() / 2 - key.chars();
    }

    public static long of(Payload payload) {
        return ofPayload(payload.kind().length(), payload.bytes().length);
    }

    public static long ofText(@Nullable String text) {
        return text == null || text.isEmpty() ? 0 : ITEM + text.length();
    }

    /** One character outside Latin-1 doubles a text, and a failure's may quote anything. */
    public static long ofFailure(String text) {
        return ofText(text) + text.length();
    }

    /** A text's characters alone. One outside Latin-1 makes each take two bytes. */
    public static long ofChars(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > 0xFF) {
                return 2L * text.length();
            }
        }
        return text.length();
    }

    /** Those texts, with their objects. */
    public static long ofTexts(String... texts) {
        long all = 0;
        for (String text : texts) {
            all += ITEM / 2 + ofChars(text);
        }
        return all;
    }

    public static long ofPayload(int kindChars, int bytes) {
        return bytes + padding(bytes) + 2L * kindChars;
    }

    /** What the collector's regions waste around an array of that length: as much again, for one of a mebibyte. */
    public static long padding(int length) {
        if (length < REGION / 32) {
            return 0;
        }
        long size = (long) length + ARRAY_HEADER;
        return (size > REGION ? Math.ceilDiv(size, REGION) * REGION : REGION / (REGION / size)) - length;
    }
}
