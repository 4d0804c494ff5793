package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.api.Turn;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The homes' own servers go back further than the depots'. */
class RestoredHomeTest {
    private final Substations grid = new Substations(1, 2, Map.of("host-6", "server-6"));
    private final int home = grid.cluster.founding().homes().getFirst();
    private final List<SimServer> servers = grid.cluster.servers().stream()
            .filter(server -> server.members().containsKey(home))
            .toList();
    private final Backup backup = new Backup(grid.cluster, servers, Folder::copyFiles);

    @Test
    void theyHearAgainWhereAnAgentHasMoved() {
        grid.await(grid.client.move(CREW, "host-3"));
        grid.runSeconds(150);

        backup.putBack();
        Backup.step(grid.cluster, Claim.PARTIAL);

        var client = grid.cluster.connect(grid.cluster.addClientMachine(), Duration.ofSeconds(30));
        assertThat(grid.await(client.inspect(CREW)).location().host()).isEqualTo("host-3");
    }

    /** No depot remembers it, so its mail would neither land nor come back. */
    @Test
    void aCopyFromBeforeABurialIsRefused() {
        grid.run(Turn::retire);
        grid.runSeconds(60);

        backup.putBack();
        assertThatThrownBy(() -> Backup.step(grid.cluster, Claim.PARTIAL)).hasMessageContaining("is later than home");
    }

    @Test
    void soIsOneAmongLaterCopiesOfTheOtherServers() {
        restoreAllWithTheHomeFromBeforeABurial();

        assertThatThrownBy(() -> Backup.step(grid.cluster, Claim.BACKUP)).hasMessageContaining("is later than home");
    }

    @KnownIssue
    void evenIfLossIsAccepted() {
        restoreAllWithTheHomeFromBeforeABurial();

        HopmailException refusal =
                catchThrowableOfType(HopmailException.class, () -> Backup.step(grid.cluster, Claim.PARTIAL));
        ExpectedFailure.rightBehaviour(() -> assertThat(refusal).isNotNull());
    }

    private void restoreAllWithTheHomeFromBeforeABurial() {
        grid.run(Turn::retire);
        grid.runSeconds(60);
        new Backup(grid.cluster).putBack();
        backup.putBack();
    }

    /** With no elections, the home goes on in the term of the lost entry, at a lower index. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aBackupOfEveryServerIsRestoredThoughTheHomeHadLostARetirement(int elections) {
        Backup images = new Backup(grid.cluster, servers, Folder::copyToAnotherMachine);
        for (int i = 0; i < elections; i++) {
            grid.runSeconds(5);
            servers.forEach(server -> server.machine().kill());
            servers.forEach(server -> grid.cluster.restart(server.machine()));
        }
        for (int i = 0; i < 10; i++) {
            grid.await(grid.client.move(CREW, i % 2 == 0 ? "host-3" : "host-1"));
            grid.runSeconds(10);
        }
        grid.run(Turn::retire);
        grid.runSeconds(60);
        images.putBack();
        grid.runSeconds(10);

        new Backup(grid.cluster).putBack();
        assertThat(Backup.step(grid.cluster, Claim.PARTIAL)).anyMatch(group -> group.startsWith("home"));
    }

    @Test
    void theyHearItAlsoIfTheyWentBackWithoutAHold() {
        Backup images = new Backup(grid.cluster, servers, Folder::copyToAnotherMachine);
        grid.await(grid.client.move(CREW, "host-3"));
        grid.runSeconds(150);

        images.putBack();
        grid.runSeconds(10);

        var client = grid.cluster.connect(grid.cluster.addClientMachine(), Duration.ofSeconds(30));
        assertThat(grid.await(client.inspect(CREW)).location().host()).isEqualTo("host-3");
    }
}
