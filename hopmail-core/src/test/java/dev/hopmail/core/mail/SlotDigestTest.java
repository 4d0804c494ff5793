package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SlotDigestTest {
    private static Payload payload(String kind, String text) {
        return new Payload(kind, text.getBytes(StandardCharsets.UTF_8));
    }

    private static boolean isRepeat(Payload saved, Payload sent) {
        var slot = new OutsideLane.Slot(1, OutsideLane.slotDigest(saved, 3), OutsideLane.Stage.WAITING, null);
        return OutsideLane.savedBeforeFormat4(slot, sent);
    }

    @Test
    void aRepeatIsKnownThoughTheLastReleaseSpeltItsOriginal() {
        Payload saved = payload("List", "[{\"live\":true}]");

        assertThat(isRepeat(saved, saved)).isTrue();
        assertThat(isRepeat(saved, payload("List<Open>", "[{\"live\"\t:true}]")))
                .isTrue();
        assertThat(isRepeat(saved, payload("List<Open>", "[{\"live\"\t:false}]")))
                .isFalse();
        assertThat(isRepeat(saved, payload("Set<Open>", "[{\"live\"\t:true}]"))).isFalse();
    }

    @Test
    void aTabThatIsNoMarkIsContent() {
        assertThat(isRepeat(payload("Frame", "15"), payload("Frame", "1\t5"))).isFalse();
        assertThat(isRepeat(payload("", "\":"), payload("", "\"\t:"))).isFalse();
    }
}
