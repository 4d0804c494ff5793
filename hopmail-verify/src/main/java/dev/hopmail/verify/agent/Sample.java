package dev.hopmail.verify.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Values that JSON is apt to change, all made from one number. */
public record Sample(
        long seed, BigDecimal scaled, ZonedDateTime zoned, double odd, String text, Map<Long, Position> taps) {
    public static final String EQUAL = "equal";
    public static final String FIRST = "first";

    private static final StateKey<Sample> KEY = StateKey.of("sample", Sample.class);

    public sealed interface Position {}

    public record Raised(int steps) implements Position {}

    public record Lowered(int steps) implements Position {}

    private static Sample of(long seed) {
        return new Sample(
                seed,
                BigDecimal.valueOf(seed, 9).setScale(12),
                Instant.ofEpochSecond(seed >>> 33, seed >>> 35).atZone(ZoneId.of("Europe/Berlin")),
                seed % 4 == 0 ? Double.NaN : seed / 3.0,
                "</\"\u0000\u00e9\ud83d\udd0c" + seed,
                Map.of(seed, seed % 2 == 0 ? new Raised(1) : new Lowered(1)));
    }

    /** Returns {@link #EQUAL}, {@link #FIRST}, or the stored sample if it is not as it was written. */
    static String compareAndReplace(Turn turn) {
        Optional<Sample> stored = turn.get(KEY);
        turn.set(KEY, of(ThreadLocalRandom.current().nextLong()));
        return stored.map(sample -> sample.equals(of(sample.seed())) ? EQUAL : sample.toString())
                .orElse(FIRST);
    }
}
