package dev.hopmail.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryTest {
    private static final Codec<Memory.Image> CODEC = Codec.of(Memory.Image.class);

    /** Two leaders may each send pieces of one parcel, and one of them may have started from a snapshot. */
    @Test
    void aRestoredCopyEncodesToTheSameBytesAfterTheSameActions() {
        Random random = new Random(4);
        Memory original = new Memory(new Memory.Image(Map.of(), List.of()));
        Memory restored = new Memory(CODEC.decode(CODEC.encode(original.image())));
        Map<String, Long> timers = new HashMap<>();
        Map<String, Integer> lengths = new HashMap<>();
        for (int step = 1; step <= 20_000; step++) {
            String key = "k" + random.nextInt(5);
            Action action = switch (random.nextInt(5)) {
                case 0 -> new Action.Put(key, new byte[random.nextInt(3)]);
                case 1 -> new Action.Patch(key, random.nextInt(3), new byte[] {(byte) step});
                case 2 -> new Action.Remove(key);
                case 3 -> new Action.SetTimer(key, 1L + random.nextInt(1_000_000), Payload.EMPTY);
                default -> new Action.CancelTimer(key);
            };
            switch (action) {
                case Action.Put put -> lengths.put(key, put.value().length);
                case Action.Remove _ -> lengths.remove(key);
                case Action.SetTimer timer -> timers.put(key, timer.dueMicros());
                case Action.CancelTimer _ -> timers.remove(key);
                default -> {}
            }
            original.apply(action);
            restored.apply(action);

            byte[] bytes = CODEC.encode(original.image());
            assertThat(CODEC.encode(restored.image())).isEqualTo(bytes);
            assertThat(restored.bytes()).isEqualTo(original.bytes());
            assertThat(original.values().keySet()).isEqualTo(lengths.keySet());
            assertThat(original.timerCount()).isEqualTo(timers.size());
            assertThat(
                            original.nextTimer() == null
                                    ? null
                                    : (Long) original.nextTimer().dueMicros())
                    .isEqualTo(timers.values().stream().min(Long::compare).orElse(null));
            if (step % 7 == 0) {
                restored = new Memory(CODEC.decode(bytes));
            }
        }
    }
}
