package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedServersTest {
    private static final long RESTORED = 1_800_000_000_000_000L;

    @TempDir
    private Path folder;

    private RevokedServers open() {
        return new RevokedServers(folder);
    }

    @Test
    void onlyANewerMapBringsAServerBack() {
        open().update(7, List.of("server-0"));
        open().update(6, List.of());
        assertThat(open().contains("server-0")).isTrue();

        open().update(RESTORED, List.of());
        assertThat(open().contains("server-0")).isFalse();
        open().update(9, List.of("server-1"));
        assertThat(open().contains("server-1")).as("any map can revoke").isTrue();
    }

    /** Its own data has the revocations, and a restore takes them back with it. */
    @Test
    void aServerKeepsNoneBesideItsCredentials() throws IOException {
        Networks networks = new Networks(folder);
        try {
            Credentials credentials = networks.open(Role.SERVER, "server-1").credentials();
            Path file = credentials.folder().resolve(Credentials.REVOKED_FILE);
            Files.writeString(file, "server-0");
            try (Network restarted = new Network(credentials)) {
                restarted.distrust(7, List.of("server-2"));

                assertThat(List.of("server-0", "server-2"))
                        .noneMatch(name -> restarted.isRevoked(new Identity(Role.SERVER, name)));
                assertThat(file).hasContent("server-0");
            }
        } finally {
            networks.close();
        }
    }

    @Test
    void aFileOfAnEarlierReleaseYieldsOnlyToARestore() throws IOException {
        Files.writeString(folder.resolve(Credentials.REVOKED_FILE), "server-0");
        open().update(1_000, List.of());
        assertThat(open().contains("server-0")).isTrue();

        open().update(RESTORED, List.of());
        assertThat(open().contains("server-0")).isFalse();
    }
}
