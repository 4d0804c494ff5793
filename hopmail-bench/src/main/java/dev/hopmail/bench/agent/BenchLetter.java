package dev.hopmail.bench.agent;

import dev.hopmail.api.Payload;
import java.nio.ByteBuffer;

/**
 * One message of the load, as its header describes it.
 *
 * @param stream a stream's index; the numbers above those are the probes of one occurrence each
 * @param sender an agent's number; the numbers above those are outside senders
 * @param seq counts the sender's messages to all receivers
 * @param luck seeds the payload and all that the receiving turn draws
 */
public record BenchLetter(int stream, int sender, int seq, long due, long luck) {
    private static final int HEADER_BYTES = 28;

    /** The payload depends on the receiver too, so that the wrong one would find it damaged. */
    public Payload seal(int receiver, int payloadBytes) {
        byte[] bytes = new byte[HEADER_BYTES + payloadBytes];
        ByteBuffer.wrap(bytes)
                .putInt(stream)
                .putInt(sender)
                .putInt(seq)
                .putLong(due)
                .putLong(luck);
        return new Payload(
                "",
                new KeyedRandom(KeyedRandom.fold(luck, (long) receiver << 32 | payloadBytes))
                        .fill(bytes, HEADER_BYTES));
    }

    static BenchLetter open(Payload payload) {
        ByteBuffer in = ByteBuffer.wrap(payload.bytes());
        return new BenchLetter(in.getInt(), in.getInt(), in.getInt(), in.getLong(), in.getLong());
    }

    boolean intact(int receiver, Payload payload) {
        return seal(receiver, payload.bytes().length - HEADER_BYTES).equals(payload);
    }

    /** Names a message for good. Ids sort by sender, then in send order. */
    public static long id(int sender, int seq) {
        return (long) sender << 32 | seq;
    }
}
