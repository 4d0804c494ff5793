package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.route.Body;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RetirementTest {
    private static void createAndRetire(Rig rig, List<String> names) {
        rig.on("end", (turn, _) -> turn.retire());
        names.stream()
                .map(name -> rig.client.create(name, Rig.TYPE, null, "end"))
                .toList()
                .forEach(rig::await);
        rig.runSeconds(2);
        rig.until(() -> rig.copies() == 0);
    }

    private static void expectTaken(Rig rig, List<String> names) {
        for (String name : names) {
            assertThatThrownBy(() -> rig.await(rig.client.create(name, Rig.TYPE)))
                    .hasMessageContaining("has been used");
        }
    }

    @Test
    void aRetiredNameStaysTakenThroughFullDisksAndRestarts() {
        Rig rig = Rig.brisk();
        List<String> names = Rig.numbered("incident-", 3_000);
        rig.runSeconds(1);
        rig.onDisksOf(rig.home(), disk -> disk.snapshotEvery(8 << 10));
        createAndRetire(rig, names.subList(0, 1_500));
        assertThat(rig.cluster.servers()).allMatch(server -> server.spill().usedBytes() > 0);
        rig.cluster.servers().forEach(server -> server.spill().full(true));
        createAndRetire(rig, names.subList(1_500, 3_000));
        expectTaken(rig, names);

        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        expectTaken(rig, names);
    }

    @Test
    void aRetiredNameStaysTakenThoughEverySpillFileIsDamaged() {
        Rig rig = Rig.brisk();
        List<String> names = Rig.numbered("incident-", 2_000);
        createAndRetire(rig, names.subList(0, 1_500));
        assertThat(rig.cluster.servers()).allMatch(server -> server.spill().usedBytes() > 0);

        rig.cluster.servers().forEach(server -> server.spill().damage(new Random(1), 1_000));
        expectTaken(rig, names.subList(0, 1_500));
        createAndRetire(rig, names.subList(1_500, 2_000));
        expectTaken(rig, names);
    }

    @Test
    void anEndedAgentLeavesItsDepotWithoutWaitingForARoundOfSweeps() {
        Rig rig = new Rig();
        rig.create("parent", "host-1");
        rig.on("go", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "end"));
        rig.on("end", (turn, _) -> turn.retire());
        rig.send("parent", "go");
        rig.until(() -> rig.copies() == 2);

        rig.runSeconds(3);
        assertThat(rig.copies()).isOne();
    }

    @Test
    void aMessageThatRetiredItsReceiverDoesNotComeBackThoughItsAnswerWasLost() {
        Rig rig = Rig.brisk();
        rig.create("sender", "host-1");
        rig.create("receiver", "host-3");
        rig.on("go", (turn, _) -> turn.send("receiver", "last"));
        rig.on("last", (turn, _) -> turn.retire());
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("sender", "go");
        rig.runSeconds(5);
        assertThat(rig.inspect("sender").outbox()).isOne();

        mend.run();
        rig.until(() -> rig.inspect("sender").outbox() == 0);
        assertThat(rig.diary("sender")).containsExactly("go");
    }
}
