package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFolderTest {
    private static final List<String> ADDRESSES = List.of("127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404");

    private static ClusterMap withHosts(int hosts) {
        return Planner.local(List.of(hosts), ADDRESSES, Layout.DEFAULT, List.of());
    }

    @Test
    void aHostWithAClientsNameGetsCredentialsOfItsOwn(@TempDir Path temp) throws IOException {
        ClusterFolder folder = ClusterFolder.create(temp, withHosts(1));
        folder.issue(new Identity(Identity.Role.SEND, "host-1"));
        Identity host = new Identity(Identity.Role.HOST, "host-1");

        Path issued = folder.issueForKit(host);

        assertThat(Credentials.load(issued).identity()).isEqualTo(host);
        assertThat(folder.identity("host-1").role()).isEqualTo(Identity.Role.SEND);
    }

    @Test
    void aFolderWithoutItsCredentialsDoesNotGuessWhomToRevoke(@TempDir Path temp) throws IOException {
        ClusterFolder folder = ClusterFolder.create(temp, withHosts(1));
        Topology topology = new Topology(withHosts(2));

        assertThat(folder.toRevoke(topology, "host-0").role()).isEqualTo(Identity.Role.HOST);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> folder.toRevoke(topology, "host-1"))
                .withMessageContaining("--host");
    }

    @Test
    void aHostNeverTakesAClientsCredentials(@TempDir Path temp) throws IOException {
        ClusterFolder folder = ClusterFolder.create(temp, withHosts(1));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> folder.issue(new Identity(Identity.Role.HOST, ClusterFolder.ADMIN)))
                .withMessageContaining("is taken");
        assertThat(folder.identity(ClusterFolder.ADMIN).role()).isEqualTo(Identity.Role.ADMIN);
    }

    @Test
    void aNameThatMeansTwoThingsIsRefused(@TempDir Path temp) throws IOException {
        ClusterFolder folder = ClusterFolder.create(temp, withHosts(1));
        folder.issue(new Identity(Identity.Role.SEND, "host-1"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> folder.identity(new Topology(withHosts(2)), "host-1"))
                .withMessageContaining("--client");
    }

    @Test
    void anAuthorityWhoseKeyWasNeverWrittenIsMadeAgain(@TempDir Path temp) throws IOException {
        Files.writeString(Files.createDirectory(temp.resolve("authority")).resolve("ca.pem"), "");

        assertThat(ClusterFolder.create(temp, withHosts(1)).credentialNames()).contains("host-0");
    }
}
