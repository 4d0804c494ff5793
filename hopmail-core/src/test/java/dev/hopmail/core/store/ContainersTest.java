package dev.hopmail.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each container against the standard one that it stands in for, while it grows and then shrinks. */
class ContainersTest {
    private static final int STEPS = 60_000;

    /** "Aa" and "BB" have one hash code, so every name collides with another. */
    private static String name(Random random) {
        return (random.nextBoolean() ? "Aa" : "BB") + "é".repeat(random.nextInt(3)) + random.nextInt(400);
    }

    private static boolean adds(Random random, int step) {
        return random.nextInt(100) < (step < STEPS / 2 ? 70 : 2);
    }

    @Test
    void nameIndexActsAsAMap() {
        Random random = new Random(2);
        NameIndex<List<String>> index = new NameIndex<>(new NameIndex.Naming<>() {
            @Override
            public Name nameOf(List<String> item) {
                return Name.of(item.getFirst());
            }

            @Override
            public boolean isNamed(List<String> item, Name name) {
                return nameOf(item).is(name);
            }
        });
        Map<String, List<String>> model = new HashMap<>();
        for (int step = 1; step <= STEPS; step++) {
            String name = name(random);
            assertThat(index.get(Name.of(name))).isEqualTo(model.get(name));
            if (adds(random, step)) {
                List<String> item = List.of(name, "step " + step);
                assertThat(index.add(item)).isEqualTo(model.putIfAbsent(name, item) == null);
            } else {
                index.removeNamed(Name.of(name));
                model.remove(name);
            }
        }
        assertThat(index).containsExactlyInAnyOrderElementsOf(model.values());
    }

    @Test
    void numberIndexActsAsAMap() {
        Random random = new Random(4);
        NumberIndex<String> index = new NumberIndex<>();
        Map<Long, String> model = new HashMap<>();
        for (int step = 1; step <= STEPS; step++) {
            long number = random.nextInt(2_000) * 4_181L;
            assertThat(index.get(number)).isEqualTo(model.get(number));
            if (!adds(random, step)) {
                index.remove(number);
                model.remove(number);
            } else if (number > 0 && model.putIfAbsent(number, "step " + step) == null) {
                index.add(number, "step " + step);
            }
        }
    }

    @Test
    void aSlabKeepsEachItemUntilItIsReleased() {
        Random random = new Random(3);
        Slab slab = new Slab();
        Map<Integer, Integer> numbers = new HashMap<>();
        Map<Integer, Integer> model = new HashMap<>();
        for (int step = 1; step <= STEPS; step++) {
            int holder = random.nextInt(500);
            int number = numbers.getOrDefault(holder, Slab.NONE);
            if (number != Slab.NONE) {
                assertThat(slab.get(number)).isEqualTo(model.get(holder));
            }
            if (!adds(random, step)) {
                numbers.put(holder, slab.release(number));
            } else if (number == Slab.NONE) {
                numbers.put(holder, slab.put(step));
            } else {
                slab.set(number, step);
            }
            model.put(holder, step);
        }
    }
}
