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
    Landmark seal(LogPosition position, long boot, long digest) {
        ByteBuffer fields = ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(position.index())
                .putLong(position.term())
                .putLong(boot);
        if (digest != Digests.UNKNOWN) {
            fields.putLong(digest);
        }
        mac.update(fields.flip());
        return new Landmark(position, boot, ByteBuffer.wrap(mac.doFinal()).getLong(), digest);
    }

    boolean genuine(Landmark landmark) {
        return seal(landmark.position(), landmark.boot(), landmark.digest()).equals(landmark);
    }
}
