package dev.hopmail.verify.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Describes a few byte values of any size, which a witness keeps replacing, patching and removing.
 *
 * @param changes how many turns have changed them
 * @param digests the length and checksum that each must have
 */
public record Stock(int changes, List<String> digests) {
    public static final StateKey<Stock> KEY = StateKey.of("stock", Stock.class);

    private static final String ABSENT = "absent";
    private static final Stock EMPTY = new Stock(0, Collections.nCopies(4, ABSENT));

    /** What a turn finds after that many changes, if every value is as it was written. */
    public static String intactAfter(int changes) {
        return Sample.EQUAL + " after " + changes;
    }

    /** Returns {@link #intactAfter}, or else what the values are and should be. */
    public String compare(Function<StateKey<byte[]>, Optional<byte[]>> state) {
        List<String> found = IntStream.range(0, digests.size())
                .mapToObj(slot -> state.apply(key(slot)).map(Stock::digest).orElse(ABSENT))
                .toList();
        return found.equals(digests) ? intactAfter(changes) : found + " in place of " + this;
    }

    /** Compares all the values, and then changes one. A new one has under {@code bound} bytes. */
    static String compareAndChange(Turn turn, int bound) {
        Stock stock = turn.get(KEY, EMPTY);
        String result = stock.compare(turn::get);
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int slot = random.nextInt(stock.digests.size());
        byte[] value = turn.get(key(slot), new byte[0]).clone();
        List<String> digests = new ArrayList<>(stock.digests);
        if (random.nextInt(10) == 0) {
            turn.remove(key(slot));
            digests.set(slot, ABSENT);
        } else if (value.length > 0 && random.nextBoolean()) {
            int offset = random.nextInt(value.length);
            byte[] patch = Filler.bytes(random.nextLong(), 1 + Filler.size(random, value.length - offset));
            System.arraycopy(patch, 0, value, offset, patch.length);
            turn.patch(key(slot), offset, patch);
            int from = random.nextInt(offset + 1);
            int to = offset + patch.length;
            if (!Arrays.equals(turn.read(key(slot), from, to - from), Arrays.copyOfRange(value, from, to))) {
                result = "a patch did not read back";
            }
            digests.set(slot, digest(value));
        } else {
            value = Filler.bytes(
                    random.nextLong(), random.nextInt(4) == 0 ? random.nextInt(bound) : Filler.size(random, bound));
            turn.set(key(slot), value);
            digests.set(slot, digest(value));
        }
        turn.set(KEY, new Stock(stock.changes + 1, digests));
        return result;
    }

    private static StateKey<byte[]> key(int slot) {
        return StateKey.of("stock-" + slot, byte[].class);
    }

    private static String digest(byte[] value) {
        CRC32C sum = new CRC32C();
        sum.update(value);
        return value.length + "/" + sum.getValue();
    }
}
