package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.state.Effects;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How long this leader has known each of an agent's effects, by its monotonic clock. Each is at least that old. */
final class EffectAges {
    private final Map<Long, Long> seenNanos = new HashMap<>();
    private long lastSeen;

    void note(Effects effects, long nanos) {
        Stream<Effects.Pending> unseen = lastSeen == 0
                ? effects.all()
                : LongStream.rangeClosed(lastSeen + 1, effects.recorded())
                        .mapToObj(effects::get)
                        .filter(Objects::nonNull);
        unseen.forEach(effect -> seenNanos.put(effect.number(), nanos));
        lastSeen = effects.recorded();
    }

    long micros(long number, long nanos) {
        return (nanos - seenNanos.getOrDefault(number, nanos)) / 1_000;
    }

    void forget(long number) {
        seenNanos.remove(number);
    }
}
