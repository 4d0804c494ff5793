package dev.hopmail.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.http.HttpProblem;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LinkDoorTest {
    private Instant now = Instant.EPOCH;
    private final LinkDoor door = new LinkDoor(new Identity(Identity.Role.ADMIN, "ada"), null, () -> now);

    private void assertRefused(String code) {
        assertThatThrownBy(() -> door.redeem(code))
                .isInstanceOf(HttpProblem.class)
                .hasMessageContaining("Press Enter");
    }

    @Test
    void aCodeWorksOnce() {
        assertRefused("");
        String code = door.newCode();
        assertRefused("0".repeat(code.length()));
        assertThat(door.redeem(code)).hasSize(32).isNotEqualTo(code);
        assertRefused(code);
    }

    @Test
    void aCodeEndsWhenItIsReplacedOrOld() {
        String first = door.newCode();
        String second = door.newCode();
        assertRefused(first);
        now = now.plus(LinkDoor.CODE_LIFE).plusSeconds(1);
        assertRefused(second);
    }
}
