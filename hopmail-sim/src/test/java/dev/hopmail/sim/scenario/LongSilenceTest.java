package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members of five have been away for so long that their notes of the others' clocks prove nothing. */
class LongSilenceTest {
    private final Rig rig = new Rig(5, 5, 1, 1, Tuning.DEFAULT);
    private final int depot = rig.depotOf("host-1");
    private final List<SimServer> servers = rig.cluster.servers();

    @BeforeEach
    void saveFirstMail() {
        rig.create("a", "host-1");
        rig.send("a", "first");
        rig.awaitDiary("a", 1);
        rig.runSeconds(6);
    }

    private void kill(int... numbers) {
        for (int number : numbers) {
            servers.get(number).machine().kill();
        }
    }

    private void start(int... numbers) {
        for (int number : numbers) {
            rig.cluster.restart(servers.get(number).machine());
        }
    }

    private Runnable cutOffFrom(Integer... numbers) {
        return rig.network.partition(
                Stream.of(numbers).map(number -> servers.get(number).machine()).toList(),
                List.of(servers.get(3).machine(), servers.get(4).machine()),
                false);
    }

    private void expectService(String... diary) {
        rig.runSeconds(10);
        assertThat(rig.cluster.leader(depot)).isPresent();
        rig.await(rig.newClient().sender("ops/last").send("a", "last"));
        assertThat(rig.awaitDiary("a", diary.length)).containsExactly(diary);
    }

    @Test
    void oneThatReturnsDuringAnElectionLeavesTheOthersTheirVotes() {
        kill(3, 4);
        rig.runSeconds(1030);
        kill(2);
        rig.runSeconds(5);
        start(3);
        rig.runSeconds(5);
        start(2);

        expectService("first", "last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAndAResumedServerWaitForTheMembersThatHaveTheMail(boolean onlyCutOffFromIt) {
        SimServer resumed = servers.get(2);
        // The two keep running, since a restart beside two silent members would leave them unverified anyway.
        Runnable mendFirst = onlyCutOffFromIt ? cutOffFrom(2) : cutOffFrom(0, 1, 2);
        rig.runSeconds(1030);
        Runnable mendSecond = cutOffFrom(0, 1);
        // Until their links have closed, which would otherwise deliver the mail late.
        rig.runSeconds(60);
        kill(2);
        Folder snapshot = resumed.folder().copyWithMemory();
        start(2);
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        kill(0, 1, 2);
        // Its clock is set forward, so only the age of the notes can tell.
        resumed.swapData(snapshot);

        mendFirst.run();
        mendSecond.run();
        start(2);
        rig.runSeconds(20);
        assertThat(rig.cluster.leader(depot)).isEmpty();

        rig.cluster.machines().forEach(rig.cluster::restart);
        expectService("first", "acknowledged", "last");
    }
}
