package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Reseating;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Kit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code hopmail init --like} makes for a drill, and for a real move. */
class DrillTest {
    private static final String MACHINES = """
            machine = [
              { name = "a", address = "127.0.0.1", region = "north" },
              { name = "b", address = "127.0.0.2", region = "north" },
              { name = "c", address = "127.0.0.3", region = "north" },
              { name = "edge", region = "north", hosts = 1, devices = ["breaker-7"] },
            ]
            """;
    private static final String REAL = "[connectors.gear]\nurl = 'http://gear.invalid/'";
    private static final String STAND_IN = REAL.replace("gear.invalid", "dummy.invalid");

    @TempDir
    private Path temp;

    private String file(String text) throws IOException {
        return Files.writeString(temp.resolve("machines.toml"), text).toString();
    }

    private Run like(String text, String purpose) throws IOException {
        return Run.in(
                temp.resolve("new"),
                "init",
                file(text),
                "--like",
                temp.resolve("old").toString(),
                purpose);
    }

    private ClusterFolder folder(String name) {
        return ClusterFolder.open(temp.resolve(name));
    }

    @BeforeEach
    void makeTheClusterInUse() throws IOException {
        Run.in(temp.resolve("old"), "init", file(MACHINES + REAL)).succeeded();
    }

    @Test
    void itIsNotGuessedWhichIsMeant() throws IOException {
        assertThat(like(MACHINES, "--dry-run").failed()).contains("--drill", "--take-over");
    }

    @Test
    void aDrillInheritsNoConnector() throws IOException {
        like(MACHINES, "--drill").succeeded();
        assertThat(folder("new/machines/edge").read().connectors()).isEmpty();
    }

    @Test
    void aDrillTakesStandInsButNoRealAddressUnderAnyName() throws IOException {
        String renamed = REAL.replace(".gear]", ".copy]").replace("invalid/", "invalid/v2");
        assertThat(like(MACHINES + renamed, "--drill").failed()).contains("copy", "stand-ins");
        like(MACHINES + STAND_IN, "--drill").succeeded();
    }

    @Test
    void aDrillsHostGetsNoRealConnectorFromAFolderOrAFlag() throws IOException {
        like(MACHINES, "--drill").succeeded();
        Kit kit = Kit.pack(folder("new"), folder("new").read(), List.of("host-0"));
        assertThatThrownBy(() -> kit.unpack(folder("old/machines/edge"))).hasMessageContaining("cannot share");
        assertThat(Run.in(temp.resolve("new/machines/edge"), "host", "host-0", "--connector", "gear.url=x")
                        .failed())
                .contains("a drill's");
    }

    @Test
    void aRestoredMapIsADrillsOnlyIfItsServersAre() throws IOException {
        like(MACHINES, "--drill").succeeded();
        ClusterMap inUse = folder("old").map();
        assertThat(Reseating.onto(inUse, folder("new/machines/a").map()).drill())
                .isTrue();
        assertThat(Reseating.onto(inUse.asDrill(true), inUse).drill()).isFalse();
    }

    @Test
    void aDeviceThatTheFileAddsIsRefusedSinceTheBackupWouldLackIt() throws IOException {
        assertThat(like(MACHINES.replace("\"breaker-7\"", "\"breaker-7\", \"breaker-8\""), "--take-over")
                        .failed())
                .contains("adds the devices breaker-8, but devices come from the backup");
        assertThat(temp.resolve("new")).doesNotExist();
    }

    @Test
    void aMoveKeepsTheConnectorsAndIgnoresTheDevicesOfAMachineThatHasNoHost() throws IOException {
        like(MACHINES.replace("edge", "gone"), "--take-over").succeeded();
        assertThat(folder("new").read().connectors()).containsKey("gear.url");
    }
}
