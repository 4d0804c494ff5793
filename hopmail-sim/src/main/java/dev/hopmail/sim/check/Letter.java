package dev.hopmail.sim.check;

import dev.hopmail.api.Payload;
import java.nio.ByteBuffer;

/**
 * One message, from an agent's committed turn or from a client.
 *
 * @param id rises in the order of sending
 * @param stream the sender, and for an outside sender also which of the clients that used its name
 */
public record Letter(long id, String sender, String stream, String receiver) {
    /** A payload that starts with an id. */
    public static byte[] encode(long id, int padding) {
        return ByteBuffer.allocate(Long.BYTES + padding).putLong(id).array();
    }

    public static long idOf(Payload payload) {
        return ByteBuffer.wrap(payload.bytes()).getLong();
    }
}
