package dev.hopmail.core.link;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.link.RelayFrame.Contents;
import dev.hopmail.core.link.RelayFrame.Sealed;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** One end's use of a stream's key, with AES-GCM. The ends' nonces differ in their lowest bit, so a relay cannot turn a frame round. */
final class Seal {
    static final int KEY_BYTES = 16;

    private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    final long stream;
    private final SecretKeySpec key;
    private final Cipher cipher;
    private long nonce;

    Seal(long stream, byte[] key, boolean offeredHere) {
        this.stream = stream;
        this.key = new SecretKeySpec(key, "AES");
        nonce = offeredHere ? 0 : 1;
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM lacks AES-GCM", e);
        }
    }

    static byte[] keyFrom(String secret) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8));
            return Arrays.copyOf(digest, KEY_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM lacks SHA-256", e);
        }
    }

    /** It overwrites {@code scratch}. */
    Sealed close(Contents contents, Out scratch) {
        scratch.clear();
        CONTENTS.write(scratch, contents);
        nonce += 2;
        try {
            begin(Cipher.ENCRYPT_MODE, nonce);
            return new Sealed(stream, nonce, Slice.of(cipher.doFinal(scratch.array(), 0, scratch.size())));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal a frame", e);
        }
    }

    /** Null unless the other end has sealed it. */
    @Nullable
    Contents open(Sealed sealed) {
        Slice bytes = sealed.bytes();
        if (sealed.stream() != stream || ((sealed.nonce() ^ nonce) & 1) == 0 || bytes.length() < TAG_BYTES) {
            return null;
        }
        try {
            begin(Cipher.DECRYPT_MODE, sealed.nonce());
            return CONTENTS.decode(cipher.doFinal(bytes.array(), bytes.from(), bytes.length()));
        } catch (AEADBadTagException | MalformedException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot open a frame", e);
        }
    }

    private void begin(int mode, long number) throws GeneralSecurityException {
        byte[] iv = ByteBuffer.allocate(NONCE_BYTES).putLong(number).array();
        cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, iv));
    }
}
