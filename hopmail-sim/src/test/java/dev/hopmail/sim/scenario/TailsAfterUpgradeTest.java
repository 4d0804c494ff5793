package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Source;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backlog that gathered under the release before is cut into a head and a tail once the upgrade is finalised. */
class TailsAfterUpgradeTest {
    private static final int ROUNDS = 600;

    private final Rig rig = new Rig(3, 3, 6, 2, Tuning.DEFAULT, cluster -> {
        cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
        cluster.hosts().forEach(SimHost::reportRelease);
    });

    private final List<String> due = new ArrayList<>();
    private Lane lane;

    /** A lane and a source of one name take turns. */
    private void gatherBacklog() {
        rig.create("a", "host-1");
        rig.await(rig.client.pause("a"));
        lane = rig.await(rig.client.openLane("ops/both", "a"));
        Source source =
                rig.client.source("ops/both", rig.await(rig.client.era())).neverRestarts();
        for (int i = 1; i <= ROUNDS; i++) {
            post(i);
            rig.await(source.send("a", i, "record " + i));
            due.add("record " + i);
        }
    }

    private void post(int number) {
        rig.await(rig.client.post(lane, number, Payload.of("letter " + number), null));
        due.add("letter " + number);
    }

    private void finaliseAndHop() {
        finalise();
        hop();
    }

    private void finalise() {
        rig.cluster.machines().stream()
                .filter(machine -> !rig.cluster.clientMachines().contains(machine))
                .forEach(machine -> {
                    machine.kill();
                    machine.install(Release.CURRENT);
                    rig.cluster.restart(machine);
                    rig.runSeconds(4);
                });
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Finalize(Release.CURRENT.newest(), List.of())));
        rig.runSeconds(5);
    }

    private void hop() {
        rig.allowBlocking();
        rig.on("letter 1", (_, _) -> Fiber.sleep(World.SECOND));
        rig.await(rig.client.resume("a"));
        rig.move("a", "host-3");

        assertThat(rig.awaitDiary("a", due.size())).isEqualTo(due);
        assertThat(rig.count(Counter.TAIL_PIECES)).isPositive();
    }

    @Test
    void itIsHandledInOrder() {
        gatherBacklog();

        finaliseAndHop();
    }

    @Test
    void soItIsIfTheSourceWasForgottenBefore() {
        gatherBacklog();
        rig.await(rig.client.forgetSourcesAcceptingRepeats("a", "ops/both"));
        for (int i = ROUNDS + 1; i <= 2 * ROUNDS; i++) {
            post(i);
        }

        finaliseAndHop();
    }

    @Test
    void soItIsIfTheSourceIsForgottenAfterwards() {
        gatherBacklog();
        finalise();
        rig.await(rig.client.forgetSourcesAcceptingRepeats("a", "ops/both"));
        for (int i = ROUNDS + 1; i <= 2 * ROUNDS; i++) {
            post(i);
        }

        hop();
    }

    @Test
    void soItIsIfTheLaneWasClosedToo() {
        gatherBacklog();
        rig.await(rig.client.forgetSourcesAcceptingRepeats("a", "ops/both"));
        rig.await(rig.client.closeLanes("a", "ops/both"));

        finaliseAndHop();
    }
}
