package dev.hopmail.bench.agent;

import dev.hopmail.api.Payload;
import java.util.Arrays;

/**
 * One message of the load, as its header describes it.
 *
 * @param stream a stream's index; the numbers above those are the probes of one occurrence each
 * @param sender an agent's number; the numbers above those are outside senders
 * @param seq counts the sender's messages to all receivers
 * @param luck seeds the payload and all that the receiving turn draws
 */
public record BenchLetter(int stream, int sender, int seq, long due, long luck) {
    static final int HEADER_BYTES = 28;

    /** One message in so many has its stages timed. */
    public static final int TIMED_ONE_IN = 32;

    public Payload seal(int receiver, int payloadBytes) {
        return new Payload("", seal(receiver, new byte[HEADER_BYTES + payloadBytes], new KeyedRandom(0)));
    }

    /** Fills the whole array. */
    byte[] seal(int receiver, byte[] bytes, KeyedRandom spare) {
        BigEndian.INT.set(bytes, 0, stream);
        BigEndian.INT.set(bytes, 4, sender);
        BigEndian.INT.set(bytes, 8, seq);
        BigEndian.LONG.set(bytes, 12, due);
        BigEndian.LONG.set(bytes, 20, luck);
        // The payload depends on the receiver too, so that the wrong one would find it damaged.
        return spare.seeded(KeyedRandom.fold(luck, (long) receiver << 32 | (bytes.length - HEADER_BYTES)))
                .fill(bytes, HEADER_BYTES);
    }

    static BenchLetter open(byte[] bytes) {
        return new BenchLetter(
                (int) BigEndian.INT.get(bytes, 0),
                (int) BigEndian.INT.get(bytes, 4),
                (int) BigEndian.INT.get(bytes, 8),
                (long) BigEndian.LONG.get(bytes, 12),
                (long) BigEndian.LONG.get(bytes, 20));
    }

    boolean intact(int receiver, byte[] bytes, Scratch scratch) {
        return Arrays.equals(seal(receiver, scratch.bytes(bytes.length), scratch.filler), bytes);
    }

    /** Whether the turns that send and apply this message note when they ran. */
    boolean timed() {
        return KeyedRandom.fold(luck, seq) % TIMED_ONE_IN == 0;
    }

    /** Names a message for good. Ids sort by sender, then in send order. */
    public static long id(int sender, int seq) {
        return (long) sender << 32 | seq;
    }
}
