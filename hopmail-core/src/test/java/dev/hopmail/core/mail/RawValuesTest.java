package dev.hopmail.core.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.json.JsonText;
import dev.hopmail.core.codec.Slice;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RawValuesTest {
    @Test
    void everyPatchThatCallsForAMarkIsForeseen() {
        for (byte[] patched : new byte[][] {{'7'}, {'[', '1', ']'}, RawValues.marked(new byte[] {1, 2})}) {
            assertThat(RawValues.needsMark(patched)).isTrue();
            for (int from = 0; from < patched.length; from++) {
                for (int to = from + 1; to <= patched.length; to++) {
                    byte[] before = patched.clone();
                    Arrays.fill(before, from, to, (byte) 0);
                    assertThat(RawValues.mayGainMark(before, from, Arrays.copyOfRange(patched, from, to)))
                            .isEqualTo(!RawValues.isMarked(Slice.of(before)));
                }
            }
        }
        assertThat(RawValues.mayGainMark(new byte[4], 1, new byte[] {'7'})).isFalse();
    }

    @Test
    void longTextIsMarkedByItsStartAlone() {
        assertThat(RawValues.needsMark((" ".repeat(5_000) + "x").getBytes(UTF_8)))
                .isTrue();
        assertThat(RawValues.needsMark(" x".getBytes(UTF_8))).isFalse();
        assertThat(RawValues.needsMark((" " + "\0".repeat(5_000)).getBytes(UTF_8)))
                .isFalse();
    }

    @Test
    void aShortValueIsMarkedExactlyIfItParses() {
        List<String> texts =
                List.of("{\"a\": [1, true, \"\u00e9\ud83d\ude00\"]}", "\"text\"", "-12.5e3", " null\r\n", "[[], {}]\t");
        Random random = new Random(1);
        int marked = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] raw = texts.get(random.nextInt(texts.size())).getBytes(UTF_8);
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                raw[random.nextInt(raw.length)] = (byte) random.nextInt(256);
            }
            boolean parses = parses(raw);
            marked += parses ? 1 : 0;
            assertThat(RawValues.needsMark(raw))
                    .as(HexFormat.of().formatHex(raw))
                    .isEqualTo(parses);
        }
        assertThat(marked).isBetween(5_000, 15_000);
    }

    private static boolean parses(byte[] raw) {
        try {
            var _ = JsonText.of(raw);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
