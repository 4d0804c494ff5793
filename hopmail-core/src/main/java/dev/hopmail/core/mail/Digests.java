package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.api.json.CanonicalJson;
import dev.hopmail.api.json.EnumMarks;
import dev.hopmail.api.json.GetterMarks;
import dev.hopmail.api.json.Kinds;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** What an outside lane keeps of each message, to tell a repeat from a number that is used for other content. */
public final class Digests {
    private Digests() {}

    /** Equal for two messages of one kind whose canonical JSON is equal. The sender computes it, so no member need. */
    public static long of(Payload payload) {
        return ofBytes(
                payload.kind().isEmpty()
                        ? payload
                        : new Payload(payload.kind(), CanonicalJson.orAsItIs(EnumMarks.removed(payload.bytes()))));
    }

    public static long ofBytes(Payload payload) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(payload.kind().getBytes(StandardCharsets.UTF_8));
            sha.update((byte) 0xFF);
            return ByteBuffer.wrap(sha.digest(payload.bytes())).getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** What a format before 5 kept: a digest of the bytes as they were spelt, which format 4 inverted. */
    public static long ofSpelling(Payload payload, int format) {
        return format < 4 ? ofBytes(payload) : ~ofBytes(payload);
    }

    /** Whether a format before 4 kept that of the message. It wrote no marks in JSON, and no type arguments. */
    public static boolean keptBeforeFormat4(long kept, Payload payload) {
        Payload spelt = new Payload(Kinds.withoutArguments(payload.kind()), GetterMarks.removedIfJson(payload.bytes()));
        return kept == ofBytes(payload) || (!payload.kind().isEmpty() && kept == ofBytes(spelt));
    }

    /** Whether a format before 5 kept that of the message, as it is spelt now or in its canonical form. */
    public static boolean keptBeforeFormat5(long kept, Payload payload, long canonical) {
        return kept == canonical
                || kept == ~canonical
                || kept == ofSpelling(payload, 4)
                || keptBeforeFormat4(kept, payload);
    }

    /** Raw bytes and strings have one spelling. Keys, sets and numbers have had others in earlier releases. */
    public static boolean hasOneSpelling(Payload payload) {
        return payload.kind().isEmpty() || payload.bytes().length == 0 || payload.bytes()[0] == '"';
    }
}
