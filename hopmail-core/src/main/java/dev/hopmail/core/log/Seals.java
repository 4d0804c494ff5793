package dev.hopmail.core.log;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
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
    Landmark seal(LogPosition position, long boot) {
        byte[] fields = ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(position.index())
                .putLong(position.term())
                .putLong(boot)
                .array();
        return new Landmark(position, boot, ByteBuffer.wrap(mac.doFinal(fields)).getLong());
    }

    boolean genuine(Landmark landmark) {
        return seal(landmark.position(), landmark.boot()).equals(landmark);
    }
}
