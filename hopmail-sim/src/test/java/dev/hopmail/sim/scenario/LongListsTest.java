package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What one change costs does not grow with the lists that it leaves alone. */
class LongListsTest {
    private final Rig rig = new Rig();

    private void grant(boolean given) {
        List<RightGrant> right = RightGrant.of("crew", List.of("read"), "", "");
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.GrantRights(right, given, false)));
    }

    private void drain(boolean draining) {
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-2"), draining)));
    }

    @Test
    void serversAreNotSentThePolicyWithEachDrainAndStillHaveIt() {
        grant(true);
        rig.runSeconds(3);
        List<Integer> sizes = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof RosterFrame.Pulse pulse && pulse.map() != null) {
                sizes.add(pulse.map().size());
            }
            return true;
        });

        drain(true);
        rig.runSeconds(3);

        assertThat(sizes).isNotEmpty().containsOnly(0);
        assertThat(rig.cluster.servers())
                .allMatch(server -> server.map().rules().grants().size() == 1);

        grant(false);
        drain(false);
        rig.runSeconds(3);

        assertThat(rig.cluster.servers())
                .allMatch(server -> server.map().rules().grants().isEmpty());
    }

    private List<String> rostersAlerts() {
        return rig.await(rig.client.status()).stream()
                .filter(member -> member.roster() != null)
                .flatMap(member -> member.roster().alerts().stream())
                .map(alert -> alert.kind() + " " + alert.subject())
                .toList();
    }

    @Test
    void aServerWhoseMapStaysBehindRaisesAnAlert() {
        rig.runSeconds(20);
        SimServer behind = rig.cluster.servers().stream()
                .filter(server -> !server.equals(rig.leaderOf(ClusterMap.ROSTER)))
                .findFirst()
                .orElseThrow();
        boolean[] lost = {true};
        rig.network.tap((_, to, frame, _) -> !(lost[0]
                && to.equals(behind.machine())
                && frame instanceof RosterFrame.Pulse pulse
                && pulse.map() != null));
        drain(true);
        rig.runSeconds(5);
        assertThat(rostersAlerts()).isEmpty();

        rig.runSeconds(15);
        assertThat(rostersAlerts())
                .containsExactly("map-behind " + behind.machine().name());

        lost[0] = false;
        rig.runSeconds(5);
        assertThat(rostersAlerts()).isEmpty();
    }

    @Test
    void agentsTakeTurnsToHaveThousandsOfCommandsRefusedAndNoneIsSent() {
        List<String> agents = Rig.numbered("shedder-", 5);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        rig.on(
                "shed",
                (turn, _) -> Rig.numbered("meter-", 3_000)
                        .forEach(meter -> turn.effect(Effect.shared("breaker", meter, "open"))));
        rig.await(rig.client.hold(HoldScope.EVERYTHING, "Ana", "storm"));

        agents.stream().map(agent -> rig.sender.ask(agent, "shed")).toList().forEach(rig::await);
        rig.runSeconds(20);

        assertThat(agents).allMatch(agent -> rig.inspect(agent).effects().isEmpty());
        assertThat(rig.breakerActions).isEmpty();
    }

    @Test
    void aRightThatIsGivenAndTakenAgainAndAgainDoesNotGrowTheMap() {
        for (int round = 0; round < 50; round++) {
            grant(true);
            grant(false);
        }

        ClusterMap map = rig.await(rig.client.confirmedTopology()).map();
        assertThat(map.revoked()).hasSize(1);
    }
}
