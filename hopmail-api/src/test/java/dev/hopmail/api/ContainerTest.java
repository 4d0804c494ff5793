package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection behaves as it did before it was stored, or the write fails. */
class ContainerTest {
    private static final StateKey<Map<String, Long>> MAP = StateKey.of("key", new ValueType<Map<String, Long>>() {});
    private static final StateKey<Set<String>> SET = StateKey.of("key", new ValueType<Set<String>>() {});
    private static final StateKey<Queue<Long>> QUEUE = StateKey.of("key", new ValueType<Queue<Long>>() {});

    private static <T> void assertRefused(StateKey<T> key, T value, String start) {
        assertThatThrownBy(() -> key.encode(value)).hasMessageStartingWith(start);
    }

    @Test
    void aQueueKeepsItsOrderAndItsBound() {
        var byPriority = StateKey.of("key", new ValueType<PriorityBlockingQueue<Long>>() {});
        var blocking = StateKey.of("key", new ValueType<LinkedBlockingQueue<Long>>() {});

        assertRefused(byPriority, new PriorityBlockingQueue<>(1, Comparator.reverseOrder()), "key has a comparator");
        assertRefused(QUEUE, new PriorityBlockingQueue<>(), "key is the PriorityBlockingQueue");
        assertRefused(QUEUE, Collections.asLifoQueue(new ArrayDeque<>()), "key is the");
        assertRefused(blocking, new LinkedBlockingQueue<>(5), "key has a capacity");
        assertThat(byPriority.decode(byPriority.encode(new PriorityBlockingQueue<>(List.of(2L, 1L)))))
                .containsExactly(1L, 2L);
        assertThat(QUEUE.decode(QUEUE.encode(new LinkedBlockingQueue<>(List.of(2L, 1L)))))
                .containsExactly(2L, 1L);
    }

    private static <M extends Map<String, Long>> M filled(M map, int size) {
        List.of("c", "a", "b").subList(0, size).forEach(key -> map.put(key, 1L));
        return map;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void anAccessOrderIsRefusedAndLeftAsItWas(int size) {
        Map<String, Long> recent = filled(new LinkedHashMap<>(4, 0.75f, true), size);
        Map<String, Long> plain = filled(new LinkedHashMap<>(), size);

        assertRefused(MAP, recent, "key has an access order");
        assertRefused(MAP, Collections.unmodifiableMap(Collections.synchronizedMap(recent)), "key has an access order");
        assertRefused(SET, Collections.newSetFromMap(new LinkedHashMap<>(4, 0.75f, true)), "key has an access order");
        assertThat(recent).containsExactlyEntriesOf(plain);
        assertThat(MAP.decode(MAP.encode(Collections.unmodifiableMap(plain)))).containsExactlyEntriesOf(plain);
    }

    static final class Recent extends LinkedHashMap<String, Long> {
        private static final long serialVersionUID = 1;

        Recent() {
            super(4, 0.75f, true);
        }

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
            return size() > 3;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aClassOfItsOwnKeepsAnAccessOrder(int size) {
        StateKey<Recent> key = StateKey.of("key", Recent.class);

        assertThat(key.decode(key.encode(filled(new Recent(), size))))
                .containsExactlyEntriesOf(filled(new LinkedHashMap<>(), size));
    }

    static final class Watched extends LinkedHashMap<String, Long> {
        private static final long serialVersionUID = 1;

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
            assertThat(keySet()).isSubsetOf("a", "b", "c");
            return false;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aWriteShowsAMapNoKeyButItsOwn(int size) {
        StateKey<Watched> key = StateKey.of("key", Watched.class);

        assertThat(key.decode(key.encode(filled(new Watched(), size)))).hasSize(size);
        assertRefused(MAP, filled(new Watched(), size), "key has a rule for eviction");
        assertRefused(MAP, Collections.synchronizedMap(filled(new Watched(), size)), "key has a rule for eviction");
    }

    @Test
    void aMapMayBeWrittenInALoopOverItself() {
        Recent recent = filled(new Recent(), 3);
        Map<String, Long> plain = filled(new LinkedHashMap<>(4, 0.75f, true), 3);

        recent.forEach((_, _) -> Payload.of(recent));
        plain.forEach((_, _) -> Payload.forOutside(plain));

        assertThat(recent).containsExactlyEntriesOf(plain);
    }

    record Report(Map<String, Long> recent, Queue<Long> latest) {}

    @Test
    void anOutsideReaderLosesNothingWithAnOrderOrABound() {
        Report report = new Report(filled(new LinkedHashMap<>(4, 0.75f, true), 1), new LinkedBlockingQueue<>(5));

        assertThat(Payload.forOutside(report)).hasToString("Report {\"recent\":{\"c\":1},\"latest\":[]}");
    }

    record Names(Set<String> all, int skip) {
        Names {
            if (!(all instanceof SortedSet)) {
                Set<String> sorted = new TreeSet<>(Comparator.nullsFirst(Comparator.comparingInt(String::length))
                        .thenComparing(name -> name.substring(skip)));
                sorted.addAll(all);
                all = Collections.unmodifiableSet(sorted);
            }
        }
    }

    @Test
    void aConstructorMayMakeItsComparatorAnew() {
        StateKey<Names> key = StateKey.of("key", Names.class);
        var another = new TreeSet<String>(
                Comparator.nullsFirst(Comparator.comparingInt(String::length)).thenComparing(String::trim));

        assertThat(key.decode(key.encode(new Names(Set.of("bb", "c"), 1))).all())
                .containsExactly("c", "bb");
        assertRefused(key, new Names(another, 1), "key.all has a comparator");
    }

    static class Latest extends LinkedHashMap<String, Integer> {
        private static final long serialVersionUID = 1;

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > 3;
        }
    }

    static final class Fewer extends Latest {
        private static final long serialVersionUID = 1;

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > 2;
        }
    }

    record Shown(Map<String, Integer> recent, Map<String, Latest> bySite) {}

    @Test
    void aMapThatEvictsMayBeShownOrHeldButNotLoseItsOwnRule() {
        Latest recent = new Latest();
        recent.put("a", 1);
        Shown shown = new Shown(Collections.unmodifiableMap(recent), Collections.singletonMap("north", recent));

        assertThat(Payload.of(shown).as(Shown.class)).isEqualTo(shown);
        assertThatThrownBy(() -> Payload.of(new Shown(Map.of(), Map.of("north", new Fewer()))))
                .hasMessageContaining("eviction");
    }
}
