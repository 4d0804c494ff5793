package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The manual's two steps for adding and renaming a field. */
class TwoVersionsTest {
    interface First {
        @JsonIgnoreProperties("note")
        record Tap(@JsonAlias("position") int pos) {}
    }

    interface Second {
        record Tap(@JsonAlias("pos") int position, Optional<String> note) {}
    }

    @Test
    void eachReadsWhatTheOtherWrote() {
        assertThat(Payload.of(new First.Tap(3)).as(Second.Tap.class)).isEqualTo(new Second.Tap(3, Optional.empty()));
        assertThat(Payload.of(new Second.Tap(3, Optional.of("worn"))).as(First.Tap.class))
                .isEqualTo(new First.Tap(3));
    }
}
