package dev.hopmail.core.store;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Decodes the few short texts that come again and again, such as agents' keys, without making each anew. */
public final class StringCache {
    private static final int SLOTS = 512;

    private final String[] texts = new String[SLOTS];

    public StringCache() {
        Arrays.fill(texts, "");
    }

    /** For ASCII, the {@code hashCode} of the text. */
    public static int hash(byte[] bytes, int from, int end) {
        int hash = 0;
        for (int at = from; at < end; at++) {
            hash = 31 * hash + bytes[at];
        }
        return hash;
    }

    static boolean spellsInAscii(byte[] bytes, int from, int end, String text) {
        boolean same = text.length() == end - from;
        // A byte past ASCII is negative, and so equals no character.
        for (int i = 0; same && i < text.length(); i++) {
            same = text.charAt(i) == bytes[from + i];
        }
        return same;
    }

    /** Decodes that range of UTF-8. */
    public String get(byte[] bytes, int from, int end) {
        int slot = hash(bytes, from, end) & (SLOTS - 1);
        String text = texts[slot];
        if (!spellsInAscii(bytes, from, end, text)) {
            text = new String(bytes, from, end - from, StandardCharsets.UTF_8);
            texts[slot] = text;
        }
        return text;
    }
}
