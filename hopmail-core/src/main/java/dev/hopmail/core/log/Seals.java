package dev.hopmail.core.log;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Seals a leader's landmarks with its group's key, so that a stolen host cannot make one up. */
final class Seals {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    Seals(String key) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.getBytes(StandardCharsets.UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }

    /** 64 bits are enough, since only the leader can tell whether a guess is right. */
    Landmark seal(LogPosition position, long boot, long digest) {
        long seal = sign(position.index(), position.term(), boot);
        return new Landmark(position, boot, seal, digest, digest == Digests.UNKNOWN ? 0 : sign(seal, digest));
    }

    private long sign(long... fields) {
        ByteBuffer bytes = ByteBuffer.allocate(fields.length * Long.BYTES);
        bytes.asLongBuffer().put(fields);
        return ByteBuffer.wrap(mac.doFinal(bytes.array())).getLong();
    }

    /** 128 bits that only a holder of the key can work out, and that give nothing else away. */
    String secret(String purpose) {
        return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(StandardCharsets.UTF_8)), 16, 32);
    }

    boolean genuine(Landmark landmark) {
        return seal(landmark.position(), landmark.boot(), landmark.digest()).equals(landmark);
    }
}
