package dev.hopmail.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryTimersTest {
    @Test
    void theNextTimerIsTheEarliestAmongFewOrMany() {
        Random random = new Random(1);
        Memory memory = new Memory(Memory.Image.EMPTY);
        Map<String, Long> model = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            String name = "t" + random.nextInt(60);
            boolean filling = step / 500 % 2 == 0;
            if (random.nextInt(2_000) == 0) {
                memory.cancelAll();
                model.clear();
            } else if (random.nextInt(100) < (filling ? 70 : 2)) {
                long due = random.nextLong(1, 40);
                memory.setTimer(name, due, Payload.EMPTY, null);
                model.put(name, due);
            } else {
                memory.cancel(name);
                model.remove(name);
            }
            Action.SetTimer next = memory.nextTimer();
            if (next == null) {
                assertThat(model).isEmpty();
            } else {
                assertThat(next.dueMicros())
                        .isEqualTo(Collections.min(model.values()))
                        .isEqualTo(model.get(next.name()));
            }
        }
    }
}
