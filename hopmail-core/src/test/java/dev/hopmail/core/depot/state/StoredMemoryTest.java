package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A depot's copy of an agent's values and timers against its host's, and both against plain maps. */
class StoredMemoryTest {
    private static final Codec<Memory.Image> CODEC = Codec.of(Memory.Image.class);
    private static final int STEPS = 20_000;
    private static final int[] LENGTHS = {0, 1, 8, 64, 65, 700, 8_192, 8_193};

    private final Random random = new Random(4);
    private final MailStore store = new MailStore();
    private final Memory host = new Memory(Memory.Image.EMPTY);
    private final Map<String, Integer> lengths = new HashMap<>();
    private final Map<String, Long> dues = new HashMap<>();

    private StoredMemory fresh() {
        return new AgentHeader("agent", store) {}.memory();
    }

    /** Two leaders may each send pieces of one parcel, and one of them may have started from a snapshot. */
    @Test
    void everyCopyIsTheSameAfterTheSameActions() {
        StoredMemory original = fresh();
        StoredMemory restored = fresh();
        for (int step = 1; step <= STEPS; step++) {
            String key = key(step);
            Action action = action(key);
            host.apply(action);
            original.apply(action);
            restored.apply(action);

            assertThat(original.bytes()).isEqualTo(host.bytes()).isEqualTo(restored.bytes());
            assertThat(original.valueSize(key)).isEqualTo(host.valueSize(key));
            assertThat(original.timerSize(key)).isEqualTo(host.timerSize(key));
            assertThat(original.timer(key)).isEqualTo(host.timer(key));
            assertThat(original.timerCount()).isEqualTo(host.timerCount()).isEqualTo(dues.size());
            assertThat(due(original.nextTimer()))
                    .isEqualTo(due(host.nextTimer()))
                    .isEqualTo(dues.values().stream().min(Long::compare).orElse(0L));
            if (step % 23 == 0) {
                assertThat(host.values().keySet()).isEqualTo(lengths.keySet());
                assertThat(new TreeMap<>(original.values())).containsExactlyEntriesOf(host.values());
                Memory.Image frozen = restored.frozenImage();
                restored.discard();
                restored = fresh();
                restored.restore(CODEC.decode(CODEC.encode(original)).parts());
                assertThat(CODEC.encode(frozen)).isEqualTo(CODEC.encode(original.frozenImage()));
                assertThat(store.arena.usedBytes()).isEqualTo(original.usedBytes() + restored.usedBytes());
            }
        }
        original.discard();
        restored.discard();
        assertThat(List.of(store.arena.usedBytes(), store.footprint())).containsOnly(0L);
    }

    @Test
    void aFrozenImageOutlivesItsBlocks() {
        StoredMemory leaving = fresh();
        for (int length : LENGTHS) {
            leaving.apply(new Action.Put("k" + length, bytes(length)));
        }
        byte[] expected = CODEC.encode(leaving.parts());
        Memory.Image frozen = leaving.frozenImage();
        leaving.discard();

        StoredMemory next = fresh();
        for (int length : LENGTHS) {
            next.apply(new Action.Put("k" + length, bytes(length)));
        }
        assertThat(CODEC.encode(frozen)).isEqualTo(expected);
    }

    private static long due(Action.@Nullable SetTimer timer) {
        return timer == null ? 0 : timer.dueMicros();
    }

    /** A few keys, then many, so that tables both have and lack slots. "Aa" and "BB" have one hash. */
    private String key(int step) {
        return List.of("Aa", "BB", "é", "😀").get(random.nextInt(4)) + random.nextInt(step < STEPS / 2 ? 1 : 15);
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private Action action(String key) {
        int length = LENGTHS[random.nextInt(LENGTHS.length)];
        return switch (random.nextInt(5)) {
            case 0 -> {
                lengths.put(key, length);
                yield new Action.Put(key, bytes(length));
            }
            case 1 -> new Action.Patch(key, lengths.getOrDefault(key, 0) - random.nextInt(10), bytes(5));
            case 2 -> {
                lengths.remove(key);
                yield new Action.Remove(key);
            }
            case 3 -> {
                long due = random.nextInt(1_000) - 10L;
                dues.put(key, Math.max(1, due));
                yield new Action.SetTimer(key, due, new Payload("Kind", bytes(length)));
            }
            default -> {
                dues.remove(key);
                yield new Action.CancelTimer(key);
            }
        };
    }
}
