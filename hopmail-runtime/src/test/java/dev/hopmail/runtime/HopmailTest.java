package dev.hopmail.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.Networks;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class HopmailTest {
    @TempDir
    Path folder;

    @Test
    void connectingNamesTheCauseAtEachSeed() {
        try (Networks ours = new Networks(folder.resolve("ours"));
                Networks theirs = new Networks(folder.resolve("theirs"))) {
            String stranger =
                    "127.0.0.1:" + theirs.open(Identity.Role.SERVER, "server-0").listen("127.0.0.1:0");
            Network stopped = ours.open(Identity.Role.SERVER, "server-0");
            String dead = "127.0.0.1:" + stopped.listen("127.0.0.1:0");
            stopped.close();
            Path admin = ours.issue(Identity.Role.ADMIN, "admin");
            assertThatThrownBy(() -> Hopmail.connect(List.of(stranger, dead), admin))
                    .isInstanceOf(HopmailException.class)
                    .hasMessageContaining(stranger + ": TLS failed")
                    .hasMessageMatching(".*" + dead + ": [^;]*refused.*");
            assertThatThrownBy(() -> Hopmail.connect(List.of("7400"), admin)).hasMessageContaining("HOST:PORT");
        }
    }
}
