package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Turn;
import dev.hopmail.api.ValueType;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StateMapTest {
    private static final StateMap<Long, String> APART = StateMap.of("apart", Long.class, String.class);
    private static final StateKey<TreeMap<Long, String>> WHOLE =
            StateKey.of("apart", new ValueType<TreeMap<Long, String>>() {});

    /** Does the same to a map of each kind. The one that is stored whole is large enough to be saved as deltas. */
    public static class Keeper implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            int seed = message.as(Integer.class);
            TreeMap<Long, String> whole = turn.get(WHOLE, new TreeMap<>());
            change(whole, seed);
            turn.set(WHOLE, whole);
            turn.reply(change(turn.map(APART), seed));
        }
    }

    private static String change(Map<Long, String> map, int seed) {
        Random random = new Random(seed);
        StringBuilder seen = new StringBuilder();
        for (int step = 0; step < 5; step++) {
            long key = random.nextInt(30) - 5L;
            seen.append(
                            switch (random.nextInt(12)) {
                                case 0 -> map.remove(key);
                                case 1 -> map.containsKey(key);
                                case 2 -> map.merge(key, "+", String::concat);
                                case 3 -> map.keySet().removeIf(other -> other % 17 == key);
                                case 4 -> map.values().removeIf(value -> value.endsWith("++"));
                                case 5 -> map.entrySet().stream().findFirst().map(entry -> entry.setValue("first"));
                                case 6 -> map.toString();
                                default -> map.put(key, "reading " + random.nextLong());
                            })
                    .append(map.size());
        }
        if (seed % 97 == 0) {
            map.clear();
        }
        return seen.toString();
    }

    @Test
    void itActsAsASortedMapThroughHopsAndCrashes() {
        TestCluster cluster = TestCluster.start(Keeper.class);
        cluster.create("k", Keeper.class, "host-1");
        Map<Long, String> expected = new TreeMap<>();
        for (int seed = 1; seed <= 150; seed++) {
            assertThat(cluster.ask("k", seed, String.class)).isEqualTo(change(expected, seed));
            if (seed % 40 == 0) {
                String host = cluster.hostOf("k");
                cluster.crash(host);
                cluster.restart(host);
            } else if (seed % 10 == 0) {
                cluster.move("k", "host-" + (1 + seed % 6));
            }
            assertThat(cluster.get("k", APART)).containsExactlyEntriesOf(expected);
            assertThat(cluster.get("k", WHOLE).orElseThrow()).isEqualTo(expected);
        }
    }

    @Test
    void keysOfAnotherTypeAreRefusedByName() {
        assertThat(StateMap.of("shifts", DayOfWeek.class, String.class)
                        .keysAmong(List.of("shifts/FRIDAY", "shifts", "shifts/MONDAY")))
                .containsExactly(DayOfWeek.MONDAY, DayOfWeek.FRIDAY);
        assertThatThrownBy(() -> APART.keysAmong(List.of("apart/007"))).hasMessageContaining("apart/007 is no Long");
        assertThatThrownBy(() -> StateMap.of("m", Double.class, String.class)).hasMessageContaining("not Double");
        assertThatThrownBy(() -> StateMap.of("a/b", Long.class, String.class))
                .hasMessageContaining("must not contain /");
    }
}
