package dev.hopmail.core.uplink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaTest {
    private final Random random = new Random(1);

    private byte[] bytes(int length, int alphabet) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) random.nextInt(alphabet);
        }
        return bytes;
    }

    /** Checks the round trip, and gives the bytes that would be saved. */
    private static int cost(byte[] old, byte[] value) {
        byte[] delta = Delta.between(old, value);
        if (delta == null) {
            return value.length;
        }
        byte[] rebuilt = Delta.apply(new Slice(old, 0, old.length), new In(delta), value.length);
        assertThat(Arrays.mismatch(rebuilt, value)).isEqualTo(-1);
        return delta.length;
    }

    private byte[] spliced(byte[] old, int alphabet) {
        int from = random.nextInt(old.length + 1);
        int end = Math.min(old.length, from + random.nextInt(60));
        byte[] added = bytes(random.nextInt(60), alphabet);
        return ByteBuffer.allocate(old.length - (end - from) + added.length)
                .put(old, 0, from)
                .put(added)
                .put(old, end, old.length - end)
                .array();
    }

    @Test
    void anyChangesComeBackExactly() {
        long whole = 0;
        long saved = 0;
        for (int round = 0; round < 20_000; round++) {
            int alphabet = List.of(1, 2, 256).get(round % 3);
            byte[] old = bytes(200 + random.nextInt(3_000), alphabet);
            byte[] value = old;
            for (int changes = random.nextInt(6); changes > 0; changes--) {
                value = spliced(value, random.nextBoolean() ? alphabet : 256);
            }
            whole += value.length;
            saved += cost(old, value);
        }
        assertThat(saved).isLessThan(whole / 10);
    }

    private String reading() {
        return "{\"meter\":\"m-%d\",\"pulses\":%d,\"live\":true,\"at\":\"2027-01-08T10:00:00.%dZ\"}"
                .formatted(random.nextInt(99), random.nextInt(), random.nextInt(999_999));
    }

    @Test
    void aListThatSlidesOrIsShuffledCostsLittle() {
        List<String> readings = new ArrayList<>();
        while (readings.size() < 200) {
            readings.add(reading());
        }
        byte[] old = readings.toString().getBytes(UTF_8);
        readings.removeFirst();
        readings.add(reading());
        assertThat(cost(old, readings.toString().getBytes(UTF_8))).isLessThan(200);
        Collections.shuffle(readings, random);
        assertThat(cost(old, readings.toString().getBytes(UTF_8))).isLessThan(old.length / 4);
    }

    @Test
    void aFewChangesToAHugeValueCostLittle() {
        byte[] old = bytes(8 << 20, 256);
        assertThat(cost(old, spliced(spliced(spliced(old, 256), 256), 256))).isLessThan(500);
        assertThat(cost(old, old.clone())).isLessThan(10);
        assertThat(Delta.between(old, bytes(old.length, 256))).isNull();
    }

    @Test
    void aFaultyDeltaReadsNoOtherAgentsBytes() {
        byte[] arena = new byte[60];
        Arrays.fill(arena, (byte) 0x7F);
        Arrays.fill(arena, 20, 40, (byte) 1);
        for (int round = 0; round < 100_000; round++) {
            byte[] delta = bytes(random.nextInt(12), random.nextBoolean() ? 8 : 64);
            int length = random.nextInt(50);
            assertThat(Delta.apply(new Slice(arena, 20, 20), new In(delta), length))
                    .hasSize(length)
                    .doesNotContain(0x7F);
        }
    }

    @Test
    void aShortEditCannotPassATurnsLimit() {
        for (int length : List.of(-1, 2 * Limits.TURN_BYTES)) {
            Actions.Encoded turn = Actions.of(List.of(new Action.Edit("k", length, new byte[0])))
                    .encoded();
            assertThatThrownBy(() -> TurnLimits.check(turn)).hasMessageContaining("over the limit");
        }
    }
}
