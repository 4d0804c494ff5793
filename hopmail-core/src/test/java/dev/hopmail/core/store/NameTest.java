package dev.hopmail.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reading a word at a time against reading a byte at a time, for every length and up to an array's very end. */
class NameTest {
    @Test
    void aNameHashesComparesAndIsJudgedAsItsText() {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            byte[] array = new byte[random.nextInt(40)];
            for (int at = 0; at < array.length; at++) {
                array[at] = (byte) (random.nextInt(20) == 0 ? random.nextInt(256) : ' ' + random.nextInt(95));
            }
            int from = random.nextInt(array.length + 1);
            int end = from + random.nextInt(array.length - from + 1);
            byte[] own = Arrays.copyOfRange(array, from, end);
            String text = new String(own, StandardCharsets.UTF_8);
            Name name = new Name().set(array, from, end);

            assertThat(name.hash()).isEqualTo(text.hashCode());
            assertThat(name.chars()).isEqualTo(text.length());
            assertThat(Name.isPlain(array, from, end))
                    .isEqualTo(text.chars().allMatch(next -> next >= ' ' && next <= '~'));
            assertThat(name.is(own, 0, own.length)).isTrue();
            if (own.length > 0) {
                assertThat(name.is(own, 0, own.length - 1)).isFalse();
                own[random.nextInt(own.length)] ^= (byte) (1 << random.nextInt(8));
                assertThat(name.is(own, 0, own.length)).isFalse();
            }
        }
    }
}
