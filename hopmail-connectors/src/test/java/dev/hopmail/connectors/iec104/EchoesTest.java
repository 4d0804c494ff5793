package dev.hopmail.connectors.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.PointValue;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EchoesTest {
    private static final int BY_COMMAND = 11;

    private final Echoes echoes = new Echoes();

    private Echoes.Verdict report(int value, boolean timed, int cause, long second) {
        PointValue report = new PointValue("p", value, List.of(), timed ? Instant.ofEpochSecond(second) : null, false);
        return echoes.judge(report, timed, cause, second * 1_000_000_000L);
    }

    @Test
    void aCopyThatIsMinutesLateIsInDoubt() {
        assertThat(report(1, false, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, true, Asdu.SPONTANEOUS, 200)).isEqualTo(Echoes.Verdict.DOUBTFUL);
        assertThat(report(1, true, Asdu.SPONTANEOUS, 400)).isEqualTo(Echoes.Verdict.NEW);
    }

    @Test
    void anOldChangeThatHadNoCopyPutsNoCommandsResultInDoubt() {
        assertThat(report(1, false, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(0, false, BY_COMMAND, 100)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, false, BY_COMMAND, 200)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(0, false, BY_COMMAND, 300)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, true, BY_COMMAND, 400)).isEqualTo(Echoes.Verdict.NEW);
    }
}
