package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Two founders are lost with a log that nobody has heard of. They are removed, and return before that has revoked them. */
class ReturningFoundersTest {
    private final Rig rig = new Rig(9, 6, 2, Tuning.DEFAULT);
    private final List<Runnable> mends = new ArrayList<>();

    private ClusterMap.Group depot() {
        return rig.cluster.topology().map().groups().getLast();
    }

    private void order(RosterRequest.Change change) {
        rig.await(rig.client.call(ClusterMap.ROSTER, change));
    }

    /** The third founder gets no entry, and no other server hears of the log. */
    private List<SimMachine> foundUnheardAndLoseTwo() {
        Runnable passPolls = rig.drop(frame -> frame instanceof LogFrame.Poll poll && poll.lastIndex() == 0);
        order(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("host-7", "region-1", "host-7", 0, false)), true));
        rig.runSeconds(1);
        List<String> founders = depot().founders();
        List<SimMachine> lost = rig.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> founders.subList(0, 2).contains(machine.name()))
                .toList();
        Network.Tap unheard = (from, to, frame, _) -> !lost.contains(from)
                || lost.contains(to)
                || !(frame instanceof LogFrame.Append
                        || frame instanceof LogFrame.FirstRoll
                        || frame instanceof RosterFrame.Watch
                        || frame instanceof GroupFrame);
        rig.network.tap(unheard);
        passPolls.run();
        rig.leaderOf(depot().id());
        lost.forEach(machine -> mends.add(rig.isolate(machine)));
        rig.network.untap(unheard);
        rig.runSeconds(5);
        return lost;
    }

    @Test
    void theyDisturbNothingThoughTheyKeepTheirOldMaps() {
        rig.create("a", "host-1");
        List<SimMachine> lost = foundUnheardAndLoseTwo();
        rig.network.forge((_, frame) -> frame instanceof RosterFrame.Watch watch
                ? new RosterFrame.Watch(watch.have(), List.of(), watch.formed(), watch.seen(), false)
                : frame);
        lost.forEach(machine -> order(new RosterRequest.RemoveServer(machine.name(), "")));
        assertThat(depot().founders()).isEqualTo(depot().members());
        assertThat(rig.cluster.topology().map().revokedServers()).isEmpty();
        rig.runSeconds(5);
        Member<?> leader = Objects.requireNonNull(
                        rig.leaderOf(depot().id()).members().get(depot().id()))
                .member();
        long term = leader.term();

        rig.network.tap((_, to, frame, _) -> !(frame instanceof RosterFrame && lost.contains(to)));
        mends.forEach(Runnable::run);
        rig.runSeconds(15);

        assertThat(leader.term()).isEqualTo(term);
        assertThat(leader.logStatus().halt()).isEmpty();
        rig.await(rig.newClient().audit());
    }
}
