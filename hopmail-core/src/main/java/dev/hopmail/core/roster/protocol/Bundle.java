package dev.hopmail.core.roster.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * One stored jar of agent classes.
 *
 * @param sha256 in lower-case hexadecimal
 * @param micros when it was first deployed
 */
public record Bundle(
        long version, String name, String sha256, int bytes, List<String> agentTypes, long micros, String operator) {
    public static final int PIECE_BYTES = 256 << 10;
    public static final int MAX_BYTES = 64 << 20;

    /** How many versions the roster keeps. The active and the previous one are never dropped. */
    public static final int KEPT = 5;

    /** The {@link #sha256} of a jar of those pieces. */
    public static String digestOf(Collection<byte[]> pieces) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            pieces.forEach(digest::update);
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public int pieces() {
        return Math.ceilDiv(bytes, PIECE_BYTES);
    }
}
