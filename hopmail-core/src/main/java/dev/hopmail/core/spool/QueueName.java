package dev.hopmail.core.spool;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Whose events a queue of the spool holds. */
record QueueName(String device, String agent) {
    /** Begins the name of each of its files. */
    String id() {
        return HexFormat.of()
                .formatHex(sha256().digest((device + "\0" + agent).getBytes(StandardCharsets.UTF_8)), 0, 16);
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
