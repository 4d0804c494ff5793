package dev.hopmail.core.step;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Answer;
import dev.hopmail.api.Payload;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StepFormatsTest {
    private static final List<String> PIECES =
            List.of("@ask ", "@answer ", "@rejected ", "@plain ", "@", " ", "0", "7.1-ab", "Reserve", "é", "\n", "");

    @Test
    void anyKindSurvivesItsMarkAndPlainMailNeverPassesForAnAnswer() {
        SplittableRandom random = new SplittableRandom(1);
        int escapes = 0;
        for (int round = 0; round < 20_000; round++) {
            StringBuilder kind = new StringBuilder();
            random.ints(random.nextInt(6), 0, PIECES.size()).forEach(piece -> kind.append(PIECES.get(piece)));
            Payload given = new Payload(kind.toString(), new byte[] {1});
            for (MarkedMail.Role role : MarkedMail.Role.values()) {
                MarkedMail marked = new MarkedMail(role, "7.1-ab", given);
                assertThat(MarkedMail.of(marked.encode())).isEqualTo(marked);
            }
            Payload sent = MarkedMail.escaped(given);
            MarkedMail received = MarkedMail.of(sent);
            assertThat(MarkedMail.unmarked(sent)).isEqualTo(given);
            if (received != null) {
                assertThat(received.role()).isEqualTo(MarkedMail.Role.PLAIN);
                escapes++;
            }
        }
        assertThat(escapes).isPositive();
    }

    @Test
    void whatAgentsHaveStoredKeepsItsBytes() {
        StoredWait wait = new StoredWait("s", "f", "g", 1, 2, new byte[] {7});
        Answer answer = new Answer("i", "f", Answer.Status.UNKNOWN, new Payload("K", new byte[] {7}), "d");

        assertThat(HexFormat.of().formatHex(wait.encode())).isEqualTo("010273026602670204010207");
        assertThat(StoredWait.decode(wait.encode())).usingRecursiveComparison().isEqualTo(wait);
        assertThat(HexFormat.of().formatHex(StoredWait.encodeAnswer(answer))).isEqualTo("01026902660c024b02070264");
        assertThat(StoredWait.decodeAnswer(StoredWait.encodeAnswer(answer))).isEqualTo(answer);
        assertThat(new MarkedMail(MarkedMail.Role.QUESTION, "1.0-a", answer.value())
                        .encode()
                        .kind())
                .isEqualTo("@ask 1.0-a K");
    }
}
