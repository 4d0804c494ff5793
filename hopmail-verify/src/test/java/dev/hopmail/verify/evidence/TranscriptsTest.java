package dev.hopmail.verify.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import dev.hopmail.verify.agent.Forgotten;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TranscriptsTest {
    private final Transcripts transcripts = new Transcripts();

    private static AgentState state(int forgottenSteps, int... nonces) {
        Map<String, byte[]> values = new HashMap<>();
        Forgotten forgotten = Forgotten.NOTHING;
        for (int i = 0; i < nonces.length; i++) {
            Step step = new Step(i, nonces[i], 0, 1, "host", false, false, Step.Cause.MAIL, "", "", List.of(), null);
            if (i < forgottenSteps) {
                forgotten = forgotten.plus(Optional.of(step));
            } else {
                values.put(Witness.step(i).name(), Witness.step(i).encode(step));
            }
        }
        values.put(Witness.COUNT.name(), Witness.COUNT.encode(nonces.length));
        values.put(Forgotten.KEY.name(), Forgotten.KEY.encode(forgotten));
        return new AgentState(new Location("host", 1, 1), values);
    }

    private List<Integer> nonces(AgentState state) {
        return transcripts.history("a", state).stream().map(Step::nonce).toList();
    }

    @Test
    void aHistoryIsWholeHoweverMuchOfTheCopyItsWitnessHasForgotten() {
        assertThat(transcripts.copy("a", state(0, 10, 11))).isEqualTo(2);
        assertThat(transcripts.copy("a", state(1, 10, 11, 12))).isEqualTo(3);
        for (int forgotten = 0; forgotten <= 3; forgotten++) {
            assertThat(nonces(state(forgotten, 10, 11, 12, 13))).containsExactly(10, 11, 12, 13);
        }
    }

    @Test
    void theCopyHidesNoTurnThatWasLostOrReplaced() {
        transcripts.copy("a", state(0, 10, 11, 12));
        assertThat(nonces(state(0, 10))).containsExactly(10);
        assertThat(nonces(state(0, 10, 21, 22))).containsExactly(10, 21, 22);
        assertThat(nonces(state(3, 10, 21, 22, 23))).containsExactly(23);
    }
}
