package dev.hopmail.core.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AuditCursorTest {
    @Test
    void aCursorIsReadBackAndADamagedOneIsRefused() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            Map<Integer, Long> counts = new HashMap<>();
            random.ints(random.nextInt(6), 0, 500).forEach(group -> counts.put(group, random.nextLong(1, 1L << 40)));
            AuditCursor cursor = new AuditCursor(random.nextLong(1, 1L << 50), counts);
            String text = cursor.text();
            int at = random.nextInt(text.length());
            String damaged = text.substring(0, at)
                    + "0123456789-._ xé".charAt(random.nextInt(16))
                    + (random.nextBoolean() ? text.substring(at + 1) : "");

            assertThat(AuditCursor.parse(text)).isEqualTo(cursor);
            if (!damaged.equals(text)) {
                assertThatIllegalArgumentException().as(damaged).isThrownBy(() -> AuditCursor.parse(damaged));
            }
        }
    }
}
