package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Action;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log in which 0.4.0 went on from a copy replays as it did, and its rules end with its format. */
class RestoreRulesTest {
    private static final long STAMP = 1_000_000;

    private final Rules rules = new Rules(Offline.context(1, SpillDisk.NONE));
    private final Resident before = withCommand("before");

    private Resident withCommand(String name) {
        Resident agent =
                rules.state.add(AgentImage.of(new Newborn(name, "Type", "host-0", "@admin", null, List.of()), 1));
        command(agent, "host-0", 0);
        return agent;
    }

    private static void command(Resident agent, String host, long nonce) {
        agent.effects.record(
                new Action.Act("gear", "breaker", Payload.EMPTY, 0, true, host, nonce, false, null, false, 0, "", 0)
                        .recordedAt(5),
                false,
                SteadyTime.NONE,
                0,
                null);
    }

    @BeforeEach
    void replayTheOperatorsStep() {
        rules.format = 4;
        rules.state.attach(before);
        rules.restores.restored(new DepotRecord.Restored(STAMP, 60));
    }

    @Test
    void residentsAreFencedAndTheirCommandsMayHaveActed() {
        assertThat(before.attachment).isZero();
        assertThat(before.epochs).isEqualTo(STAMP);
        assertThat(before.effects.all()).singleElement().matches(Effects.Pending::unknown);
    }

    @Test
    void aWithheldCommandHidesNoStrandedOneAheadOfIt() {
        command(before, "host-1", 1);
        long stranded = before.effects.recorded();
        command(before, "host-1", 3);
        rules.restores.withhold(before, stranded);
        assertThat(before.effects.all().map(Effects.Pending::unknown)).containsExactly(true, false, true);

        assertThat(before.effects.newestWhile(effect -> Stranded.why(before, effect) != null))
                .extracting(Effects.Pending::number)
                .containsExactly(stranded);
    }

    @ParameterizedTest
    @CsvSource({"4, true, 1000001", "5, false, 1"})
    void soIsAnAgentThatLandsLaterButOnlyInThatFormat(int format, boolean unknown, long nextEpoch) {
        Resident agent = withCommand("lands");
        rules.format = format;

        rules.restores.landed(agent);

        assertThat(agent.effects.all().map(Effects.Pending::unknown)).containsExactly(unknown);
        assertThat(rules.restores.nextEpoch(agent)).isEqualTo(nextEpoch);
    }
}
