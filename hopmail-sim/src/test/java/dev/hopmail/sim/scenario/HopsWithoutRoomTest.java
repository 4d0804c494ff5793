package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hops that another depot does not take. Each host is a district, and memory is short from 7.5 MiB. */
class HopsWithoutRoomTest {
    private static final int BUDGET = 10 << 20;
    private static final StateKey<byte[]> LOAD = StateKey.bytes("load");
    private static final int TOO_LARGE = 3_000_000;

    private final Substations grid = new Substations(1, 1);

    @BeforeEach
    void shrinkServers() {
        for (SimServer server : grid.cluster.servers()) {
            server.memory(BUDGET);
            server.machine().kill();
            grid.cluster.restart(server.machine());
            grid.runSeconds(4);
        }
    }

    private void growTo(int bytes) {
        grid.run(turn -> turn.set(LOAD, new byte[bytes]));
        grid.runSeconds(3);
    }

    private static void open(Turn turn) {
        turn.effect(Effect.of(GATEWAY, "breaker", "open"));
    }

    private void displaceAndOutgrow() {
        grid.kill("host-1");
        grid.runSeconds(5);
        growTo(TOO_LARGE);
        grid.restart("host-1");
        grid.runSeconds(3);
        assertThat(grid.host()).isNotEqualTo("host-1");
    }

    @Test
    void theHopOfAnAgentThatStandsStillFailsAndItsMailIsHandled() {
        growTo(TOO_LARGE);
        grid.run(turn -> turn.hop("host-2"));
        grid.run(HopsWithoutRoomTest::open);
        grid.run(_ -> {});
        grid.runSeconds(8);
        assertThat(grid.inspect().mailbox()).isEqualTo(2);
        grid.runSeconds(5);

        assertThat(grid.inspect().mailbox()).isZero();
        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED);
        assertThat(grid.attempts).isEmpty();
        assertThat(grid.inspect().problem()).isEmpty();
    }

    @Test
    void aWaitForItsOwnCommandDoesNotCountAsOneForMemory() {
        growTo(TOO_LARGE);
        grid.answerNanos = 12 * World.SECOND;
        grid.run(turn -> {
            open(turn);
            turn.hop("host-2");
        });
        grid.run(HopsWithoutRoomTest::open);
        grid.runSeconds(20);
        assertThat(grid.statuses()).doesNotContain(Outcome.Status.REFUSED);

        grid.runSeconds(5);
        assertThat(grid.statuses()).containsExactlyInAnyOrder(Outcome.Status.CONFIRMED, Outcome.Status.REFUSED);
    }

    @Test
    void theHopOfAnAgentThatRunsOnWaitsWithAnAlertUntilItFits() {
        growTo(TOO_LARGE);
        grid.run(turn -> turn.hop("host-2"));
        grid.runSeconds(12);
        assertThat(grid.inspect().problem()).contains("its hop to host-2 waits for memory");

        growTo(0);
        assertThat(grid.host()).isEqualTo("host-2");
        assertThat(grid.inspect().problem()).isEmpty();
    }

    @Test
    void aCommandThatItsAgentIsTooLargeToGoBackForIsRefused() {
        displaceAndOutgrow();
        grid.run(HopsWithoutRoomTest::open);
        grid.runSeconds(7);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED);
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void anAgentThatIsTooLargeToGoBackAndStayHasAnAlert() {
        displaceAndOutgrow();
        grid.run(Turn::stay);
        grid.runSeconds(12);

        assertThat(grid.inspect().problem()).contains("its hop to host-1 waits for memory");
    }

    @Test
    void aHopBehindAParcelThatDoesNotLandHasAnAlert() {
        grid.await(grid.client.create(
                "ahead", "Crew", "host-1", grid.script(turn -> turn.set(LOAD, new byte[1_000_000]))));
        growTo(1_000_000);
        grid.cluster.network().tap((_, _, frame, _) -> !(frame instanceof ParcelFrame.Piece));
        for (String agent : List.of("ahead", CREW)) {
            var _ = grid.client.sender("ops/" + agent).send(agent, grid.script(turn -> turn.hop("host-2")));
            grid.runSeconds(1);
        }
        grid.runSeconds(12);

        assertThat(grid.inspect().problem()).contains("waits for that host's depot to take more agents");
    }

    /** It counts as about 1.7 MiB, so a third of the room is just under 2 MiB. */
    @Test
    void anAgentWithinAThirdOfTheRoomHopsAndIsRescued() {
        for (String part : Rig.numbered("part ", 17)) {
            grid.run(turn -> turn.set(StateKey.bytes(part), new byte[100_000]));
        }
        grid.runSeconds(3);
        grid.run(turn -> turn.hop("host-2"));
        grid.runSeconds(3);
        assertThat(grid.host()).isEqualTo("host-2");

        grid.kill("host-2");
        grid.runSeconds(8);
        assertThat(grid.host()).isNotEqualTo("host-2");
    }
}
