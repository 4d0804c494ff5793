package dev.hopmail.runtime.server;

import static dev.hopmail.runtime.net.Survey.Finding.ABREAST;
import static dev.hopmail.runtime.net.Survey.Finding.BEHIND;
import static dev.hopmail.runtime.net.Survey.Finding.SILENT;
import static dev.hopmail.runtime.net.Survey.Finding.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.disk.LevelFile;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.Survey;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folders of three servers of 0.5.0, which are at level 6. */
class MigrationTest {
    @TempDir
    Path temp;

    private ClusterMap map;
    private ClusterFolder folder;

    @BeforeEach
    void unpack() throws IOException {
        KeptDataTest.unpack(KeptDataTest.FIXTURES.resolve("0.5.0.zip"), temp);
        MapFile saved = new MapFile(ClusterFolder.open(temp).data("server-0"), "local", "server-0");
        map = KeptDataTest.atFreePorts(Objects.requireNonNull(saved.load()));
        folder = ClusterFolder.create(temp, map);
    }

    private Credentials credentials(String server) {
        return Credentials.load(folder.credentials(server));
    }

    @Test
    void aFolderWhosePeersAreStoppedGoesToTheOldestLevelAndNoFurther() throws IOException {
        Path data = folder.data("server-0");
        assertThat(LevelFile.read(data)).isEqualTo(6);

        assertThat(Migration.levelOf(data, map, credentials("server-0"))).isEqualTo(Release.CURRENT.oldest());

        assertThat(LevelFile.read(data)).isEqualTo(Release.CURRENT.oldest());
    }

    @Test
    void aSurveyTellsARunningServerFromAStoppedOneAndFromOneThatSaysNothing() throws IOException {
        String mute = map.servers().get(2).address();
        int port = Integer.parseInt(mute.substring(mute.lastIndexOf(':') + 1));
        try (Network running = new Network(credentials("server-1"));
                ServerSocket hangsUp = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            running.listen(map.servers().get(1).address());
            Thread.ofVirtual().start(() -> hangUp(hangsUp));

            assertThat(Survey.of(credentials("server-0"), false, map.servers()))
                    .isEqualTo(Map.of("server-0", STOPPED, "server-1", ABREAST, "server-2", SILENT));
            assertThat(running.levels().known()).isZero();
        }
    }

    private static void hangUp(ServerSocket socket) {
        try {
            socket.accept().close();
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    @Test
    void oneServerAtTheOldLevelIsAnObjection() {
        assertThat(Migration.objection(map, Map.of("server-1", ABREAST, "server-2", BEHIND)))
                .isEqualTo("these servers still run at an old level: server-2");
    }

    @Test
    void silentServersAreOneOnlyIfTheyCouldRunAGroup() {
        assertThat(Migration.objection(map, Map.of("server-1", STOPPED, "server-2", SILENT)))
                .isEmpty();
        assertThat(Migration.objection(map, Map.of("server-1", SILENT, "server-2", SILENT)))
                .contains("cannot be reached", "server-1, server-2");
    }
}
