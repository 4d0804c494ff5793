package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dark host has more agents than its depot reads for one status. */
class BacklogStatusTest {
    private static final int AGENTS = 700;
    private static final long QUOTA = 400 << 20;
    private static final String MESSAGE = "x".repeat(10_000);

    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");

    @BeforeEach
    void darkenAHost() {
        rig.cluster.servers().forEach(server -> server.quota(QUOTA));
        rig.on("stay", (turn, _) -> turn.stay());
        Rig.numbered("asset-", AGENTS).stream()
                .map(name -> rig.client.create(name, Rig.TYPE, "host-1", "stay"))
                .toList()
                .forEach(rig::await);
        rig.runSeconds(2);
        rig.machine("host-1").kill();
        rig.runSeconds(3);
    }

    private DepotStatus status() {
        var answer = rig.await(
                rig.client.callMember(rig.leaderOf(depot).machine().name(), depot, new ServerRequest.GetStatus()));
        return Objects.requireNonNull(((ServerAnswer.MemberStatus) answer).depot());
    }

    private void sendFor(int seconds, String agent) {
        for (int second = 0; second < seconds; second++) {
            rig.send(agent, MESSAGE);
            rig.runSeconds(1);
        }
    }

    @Test
    void aBacklogShowsItsSizeAgeAndTimeLeftUntilItHasDrained() {
        sendFor(10, "asset-9");
        sendFor(30, "asset-600");

        BacklogStatus growing = status().backlog();
        assertThat(growing.messages()).isEqualTo(40);
        assertThat(growing.bytes()).isBetween(400_000L, 420_000L);
        assertThat(growing.ageSeconds()).isBetween(39L, 42L);
        assertThat(growing.bytesPerSecond()).isBetween(9_500L, 11_000L);
        assertThat(growing.secondsLeft()).isBetween(QUOTA * 3 / 4 / 14_000, QUOTA * 3 / 4 / 9_500);
        assertThat(growing.largest()).extracting(BacklogStatus.Holder::agent).containsExactly("asset-600", "asset-9");

        rig.runSeconds(32);
        assertThat(status().backlog().secondsLeft()).isEqualTo(BacklogStatus.NEVER);
        assertThat(status().backlog().lasts()).isTrue();

        rig.cluster.restart(rig.machine("host-1"));
        rig.until(() ->
                rig.inspect("asset-600").mailbox() + rig.inspect("asset-9").mailbox() == 0);
        assertThat(status().backlog().lasts()).isFalse();
        assertThat(status().backlog().largest()).isEmpty();
    }

    @Test
    void aNewLeaderFindsTheOldestMailWithinARoundOfSweeps() {
        sendFor(1, "asset-99");
        rig.runSeconds(19);
        rig.leaderOf(depot).machine().kill();
        rig.runSeconds(13);

        assertThat(status().backlog().ageSeconds()).isBetween(32L, 35L);
        assertThat(status().hosts()).anyMatch(host -> host.parked() == AGENTS && host.agents() == 0);
    }

    @Test
    void theAlertsOfManyAgentsAreGatheredInSlices() {
        Rig.numbered("asset-", AGENTS).stream().map(rig.client::pause).toList().forEach(rig::await);

        assertThat(status().alerts())
                .filteredOn(alert -> alert.kind().equals("paused"))
                .hasSize(200)
                .doesNotHaveDuplicates();
    }

    @Test
    void theTimeLeftIsThatOfTheMemberWithLeastRoom() {
        rig.leaderOf(depot).quota(4 * QUOTA);
        sendFor(40, "asset-9");

        assertThat(status().backlog().secondsLeft()).isBetween(QUOTA * 3 / 4 / 14_000, QUOTA * 3 / 4 / 9_500);
    }
}
