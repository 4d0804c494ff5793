package dev.hopmail.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverFileTest {
    private static final Failover EAST = new Failover(7, 1, "east", 0, "one", Failover.digestOf("other"), false);
    private static final Failover WEST = new Failover(7, 1, "west", 0, "other", Failover.digestOf("one"), false);

    @TempDir
    private Path folder;

    private Eras start(Role role, long era) {
        Eras eras = new Eras(role);
        new FailoverFile(folder).keep(eras.failovers());
        eras.enter(new Era(era, false));
        return eras;
    }

    @Test
    void aClientCarriesOneSitesFailoverToTheOtherAcrossRestartsButIntoNoOtherEra() {
        start(Role.READ, 7).failovers().heard(Role.SERVER, new FailoverHistory(List.of(EAST)));
        start(Role.READ, 7).failovers().heard(Role.SERVER, new FailoverHistory(List.of(WEST)));

        assertThat(start(Role.READ, 7).failovers().split()).isTrue();
        assertThat(start(Role.READ, 8).failovers().history()).isEqualTo(FailoverHistory.NONE);
    }

    @Test
    void aServerThatCannotSaveAnOrderDoesNotTakeIt() throws IOException {
        Files.createDirectories(folder.resolve("failovers/in the way"));
        Eras server = start(Role.SERVER, 7);

        assertThat(server.failovers().obey(EAST)).isFalse();
        assertThat(server.failovers().history().alone()).isEmpty();
    }

    @Test
    void aDamagedFileIsNeverReadAsAnotherHistory() throws IOException {
        FailoverFile file = new FailoverFile(folder);
        assertThat(file.write(new FailoverHistory(List.of(EAST)))).isTrue();
        byte[] sound = Files.readAllBytes(folder.resolve("failovers"));
        Random random = new Random(1);
        for (int i = 0; i < 100; i++) {
            byte[] damaged = Arrays.copyOf(sound, random.nextBoolean() ? sound.length : random.nextInt(sound.length));
            if (damaged.length == sound.length) {
                damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
            }
            Files.write(folder.resolve("failovers"), damaged);

            assertThat(file.read()).isEqualTo(FailoverHistory.NONE);
        }
    }
}
