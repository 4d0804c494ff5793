package dev.hopmail.runtime.operate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorTest {
    @Test
    void aWaitForTheGroupsOutlastsCallsThatGetNoAnswer(@TempDir Path temp) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var server = new ClusterMap.Server("server-0", "127.0.0.1:" + silent.getLocalPort(), "north", "a");
            var map = new ClusterMap("test", 1, List.of(server), List.of(), List.of(), List.of(), 0);
            Path admin = ClusterFolder.create(temp, map).credentials(ClusterFolder.ADMIN);
            try (Network network = new Network(Credentials.load(admin));
                    ClientNode client = Hopmail.client(network, map.seeds(), Duration.ofMillis(100), null)) {
                assertThatThrownBy(() -> new Operator(client).awaitGroupsHealthy(Duration.ofSeconds(1)))
                        .hasMessageStartingWith("after 1 s, the servers do not answer");
            }
        }
    }
}
