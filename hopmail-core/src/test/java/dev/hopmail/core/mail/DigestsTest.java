package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestsTest {
    private static Payload payload(String kind, String text) {
        return new Payload(kind, text.getBytes(StandardCharsets.UTF_8));
    }

    private static boolean isRepeat(int format, Payload saved, Payload sent) {
        return Digests.keptBeforeFormat5(Digests.ofSpelling(saved, format), sent, Digests.of(sent));
    }

    @Test
    void theOrderOfKeysAndSpacingAreNoContent() {
        long digest = Digests.of(payload("Taps", "{\"a\":{\"x\":1,\"y\":[1,2]},\"b\":2}"));

        assertThat(Digests.of(payload("Taps", "{ \"b\"\t:2, \"a\":{\"y\":[1,2],\"x\":1}}")))
                .isEqualTo(digest);
        assertThat(Digests.of(payload("Taps", "{\"a\":{\"x\":1,\"y\":[2,1]},\"b\":2}")))
                .isNotEqualTo(digest);
        assertThat(Digests.of(payload("Loads", "{\"a\":{\"x\":1,\"y\":[1,2]},\"b\":2}")))
                .isNotEqualTo(digest);
    }

    @Test
    void bytesThatAreNotOneJsonValueAreAllContent() {
        assertThat(Digests.of(payload("", "{ }"))).isNotEqualTo(Digests.of(payload("", "{}")));
        assertThat(Digests.of(payload("Frame", "1\t"))).isNotEqualTo(Digests.of(payload("Frame", "1")));
        assertThat(Digests.of(payload("Frame", "[1] 2"))).isNotEqualTo(Digests.of(payload("Frame", "[1] 3")));
        assertThat(Digests.of(payload("Frame", "1 2"))).isNotEqualTo(Digests.of(payload("Frame", "1 3")));
        assertThat(Digests.of(payload("Frame", "{a"))).isNotEqualTo(Digests.of(payload("Frame", "{b")));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void anEarlierFormatsMessageIsKnownByItsSpellingOrItsCanonicalForm(int format) {
        Payload sorted = payload("Tap", "{\"a\":1,\"b\":2}");
        Payload unsorted = payload("Tap", "{\"b\":2,\"a\":1}");

        assertThat(isRepeat(format, unsorted, unsorted)).isTrue();
        assertThat(isRepeat(format, sorted, unsorted)).isTrue();
        assertThat(isRepeat(format, sorted, payload("Tap", "{\"a\":1,\"b\":3}")))
                .isFalse();
    }

    @Test
    void aRepeatIsKnownThoughFormat3SpeltItsOriginalWithoutMarksOrTypeArguments() {
        Payload saved = payload("List", "[{\"live\":true}]");

        assertThat(isRepeat(3, saved, payload("List<Open>", "[{\"live\"\t:true}]")))
                .isTrue();
        assertThat(isRepeat(3, saved, payload("List<Open>", "[{\"live\"\t:false}]")))
                .isFalse();
        assertThat(isRepeat(3, saved, payload("Set<Open>", "[{\"live\"\t:true}]")))
                .isFalse();
    }

    @Test
    void aTabThatIsNoMarkIsContent() {
        assertThat(isRepeat(3, payload("Frame", "15"), payload("Frame", "1\t5")))
                .isFalse();
        assertThat(isRepeat(3, payload("", "\":"), payload("", "\"\t:"))).isFalse();
    }
}
