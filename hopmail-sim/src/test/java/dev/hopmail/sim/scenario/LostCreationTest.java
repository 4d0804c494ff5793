package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.client.HopmailException;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** A home's servers start on images from before a creation, without the steps of a restore. */
class LostCreationTest {
    private final Substations grid = new Substations(1, 2, Map.of("host-6", "server-6"));
    private final int home = grid.cluster.founding().homes().getFirst();
    private final Backup images = new Backup(grid.cluster, serversOf(home), Folder::copyToAnotherMachine);

    private List<SimServer> serversOf(int group) {
        return grid.cluster.servers().stream()
                .filter(server -> server.members().containsKey(group))
                .toList();
    }

    private void create(String agent) {
        grid.await(grid.client.create(agent, "Crew", "host-1", null));
    }

    @BeforeEach
    void createWhatTheImagesLack() {
        create("early");
        grid.runSeconds(5);
    }

    private void assertRefusedOrMade(String agent) {
        HopmailException refusal = catchThrowableOfType(HopmailException.class, () -> create(agent));
        grid.runSeconds(10);
        boolean exists = grid.cluster.founding().depots().stream()
                .flatMap(depot -> grid.cluster.leader(depot).stream())
                .flatMap(SimServer.Running::agents)
                .anyMatch(resident -> resident.name.equals(agent));
        rightBehaviour(() -> assertThat(exists).isEqualTo(refusal == null));
    }

    @KnownIssue
    void aLaterCreationIsRefusedOrMakesItsAgent() {
        images.putBack();
        grid.runSeconds(10);
        assertRefusedOrMade("late");
    }

    @KnownIssue
    void soDoesOneThatComesBeforeTheHomeHasHeardItsDepot() {
        images.putBack();
        List<SimServer> depot = serversOf(grid.cluster.founding().depots().getFirst());
        depot.forEach(server -> server.machine().kill());
        grid.world.after(8 * World.SECOND, () -> depot.forEach(server -> grid.cluster.restart(server.machine())));
        assertRefusedOrMade("late");
    }

    @KnownIssue
    void creatingTheLostNameAgainDoesNotStopItsDepot() {
        images.putBack();
        grid.runSeconds(10);
        create("uses-up-the-number");
        String ending = String.valueOf(catchThrowable(() -> {
            create("early");
            grid.runSeconds(5);
        }));

        rightBehaviour(() -> assertThat(ending).doesNotContain("an agent lands only where it is not"));
    }
}
