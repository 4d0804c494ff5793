package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mail that nobody can pass on rests in its outbox. */
class TurnedBackTest {
    private final Rig rig = new Rig(3, 6, 2, Tuning.DEFAULT);

    /** The sender reaches both. The home names the depot, and the depot, which the new agent has yet to reach, knows no place. */
    @ParameterizedTest
    @ValueSource(ints = {100, 1_000_000})
    void aLetterDoesNotBounceBetweenAHomeAndADepotThatAreCutOffFromEachOther(int bytes) {
        rig.runSeconds(3);
        SimMachine home = rig.leaderOf(rig.home()).machine();
        List<String> hosts = Stream.of("host-1", "host-3", "host-5")
                .filter(host -> leaderFor(host) != home)
                .toList();
        Set<SimMachine> apart = Set.of(home, leaderFor(hosts.getLast()));
        assertThat(apart).doesNotContain(leaderFor(hosts.getFirst()));
        rig.create("reporter", hosts.getFirst());
        rig.on("order", (turn, _) -> turn.send("archive", WaitsEndTest.padded("report", bytes)));
        Network.Tap cut =
                (from, to, frame, _) -> !((frame instanceof GroupFrame.Leading || frame instanceof ParcelFrame)
                        && apart.equals(new HashSet<>(List.of(from, to))));
        rig.network.tap(cut);
        rig.runSeconds(3);
        var _ = rig.client.create("archive", Rig.TYPE, hosts.getLast(), null);
        rig.runSeconds(0.2);

        rig.send("reporter", "order");
        rig.runSeconds(2);

        assertThat(rig.count(Counter.MAIL_TURNED_BACK)).isBetween(1L, 10L);
        rig.network.untap(cut);
        assertThat(rig.awaitDiary("archive", 1)).containsExactly("report");
    }

    private SimMachine leaderFor(String host) {
        return rig.leaderOf(rig.depotOf(host)).machine();
    }
}
