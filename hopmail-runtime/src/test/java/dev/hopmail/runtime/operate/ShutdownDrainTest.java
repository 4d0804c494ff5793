package dev.hopmail.runtime.operate;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShutdownDrainTest {
    /** It has no network, so any call to the roster would throw. */
    @Test
    void aHostThatIsStoppingNeverUndoesItsOwnDrain() {
        ShutdownDrain drain = new ShutdownDrain(null, List.of(), () -> 0, () -> false);

        drain.drain(Duration.ZERO);

        assertThatNoException().isThrownBy(drain::undoEarlier);
    }
}
