package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Problem;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group's servers start on images from before it sent an agent to a depot. It must not use that parcel's number again. */
class LostCreationTest {
    private final Substations grid = new Substations(1, 2, Map.of("host-6", "server-6"));
    private final int home = grid.cluster.founding().homes().getFirst();
    private final int depot = grid.cluster.founding().host("host-1").depot();

    private List<SimServer> serversOf(int group) {
        return grid.cluster.servers().stream()
                .filter(server -> server.members().containsKey(group))
                .toList();
    }

    private void create(String agent) {
        create(agent, "host-1");
    }

    /** By a new client, which has no copy in doubt on a link to a server that has rebooted. */
    private void create(String agent, String host) {
        grid.await(grid.cluster
                .connect(grid.cluster.addClientMachine(), Duration.ofSeconds(30))
                .create(agent, "Crew", host, null));
    }

    /** No landmark of the loss gets out, as when it was the last thing that the home did. */
    private void loseACreation() {
        Images images = new Images(grid.cluster, home);
        dropAll(GroupFrame.Remember.class);
        create("early");
        grid.runSeconds(5);
        images.putBack();
    }

    private void dropAll(Class<?> frames) {
        grid.cluster.network().tap((_, _, frame, _) -> !frames.isInstance(frame));
    }

    /** It alone has taken parcels. */
    private void silenceTheDepot() {
        grid.cluster
                .network()
                .tap((_, _, frame, _) ->
                        !(frame instanceof GroupFrame && frame instanceof Testimony word && word.taken() > 0));
    }

    private void assertHaltRefuses(String agent) {
        assertThatThrownBy(() -> create(agent))
                .hasFieldOrPropertyWithValue("problem", Problem.HALTED)
                .hasMessageContaining("has its parcel");
    }

    private void stopTheDepotFor(int seconds) {
        List<SimServer> servers = serversOf(depot);
        servers.forEach(server -> server.machine().kill());
        grid.world.after(
                seconds * World.SECOND, () -> servers.forEach(server -> grid.cluster.restart(server.machine())));
    }

    @Test
    void aLaterCreationIsRefused() {
        loseACreation();
        grid.runSeconds(10);
        assertHaltRefuses("late");
    }

    @Test
    void soIsOneThatComesBeforeTheHomeHasHeardItsDepot() {
        loseACreation();
        stopTheDepotFor(8);
        assertHaltRefuses("late");
    }

    @Test
    void theLostNameIsNotCreatedAgainInAnotherDistrict() {
        loseACreation();
        silenceTheDepot();
        assertThatThrownBy(() -> create("early", "host-3"))
                .hasFieldOrPropertyWithValue("problem", Problem.OVERLOADED)
                .hasMessageContaining("depot " + depot);
    }

    @Test
    void aDepotThatWentBackSendsNoAgentUnderAUsedNumber() {
        create("second");
        grid.runSeconds(5);
        Images images = new Images(grid.cluster, depot);
        dropAll(GroupFrame.Remember.class);
        grid.await(grid.client.move(Substations.CREW, "host-3"));
        images.putBack();
        int[] pieces = {0};
        // Only the answer to its check can tell it, and that is slow.
        grid.cluster.network().forge((_, frame) -> {
            pieces[0] += frame instanceof ParcelFrame.Piece ? 1 : 0;
            return frame instanceof GroupFrame.Leading word
                    ? new GroupFrame.Leading(
                            word.term(),
                            word.hostsDown(),
                            word.downStamp(),
                            word.yourDownStamp(),
                            word.grant(),
                            word.gatherNanos(),
                            word.hearsYou(),
                            word.boot(),
                            word.seen(),
                            0,
                            0,
                            0)
                    : frame;
        });
        Runnable release = grid.cluster.network().hold(frame -> frame instanceof GroupFrame.Checked);
        grid.runSeconds(8);
        var _ = grid.client.move("second", "host-3");
        grid.runSeconds(8);
        assertThat(pieces[0]).isZero();

        release.run();
        grid.runSeconds(5);
        assertThat(Images.halt(grid.cluster, depot)).contains("has its parcel 1");
    }

    @Test
    void anOrdinaryFailoverAsksNobody() {
        dropAll(GroupFrame.Check.class);
        grid.cluster.leadingServer(home).orElseThrow().machine().cutPower();
        grid.runSeconds(5);
        create("late");
        assertThat(grid.await(grid.client.locate("late")).host()).isEqualTo("host-1");
    }

    @Test
    void aFailoverAfterAPowerCutStillWaitsForTheDepotThatHasNotAnswered() {
        loseACreation();
        silenceTheDepot();
        grid.runSeconds(10);
        grid.cluster.leadingServer(home).orElseThrow().machine().kill();
        grid.runSeconds(5);
        assertThatThrownBy(() -> create("late")).hasMessageContaining("new agents must wait");
    }
}
