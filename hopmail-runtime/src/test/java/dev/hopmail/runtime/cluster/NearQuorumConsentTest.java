package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NearQuorumConsentTest {
    private static List<String> nearRegions(Path folder, String settings) throws IOException {
        StringBuilder text = new StringBuilder(settings);
        for (int n = 0; n < 9; n++) {
            text.append("\n[[machine]]\nname = 'm%d'\naddress = '10.0.0.%d'\nregion = 'r%d'\nservers = %d\nhosts = %d\n"
                    .formatted(n, n + 1, n % 3, 1 - n / 6, n / 6));
        }
        return MachinesFile.plan(Files.writeString(folder.resolve("machines.toml"), text), List.of())
                .map()
                .quorums()
                .near();
    }

    @Test
    void aMachinesFileGetsNearQuorumsOnlyIfItAcceptsTheirRisk(@TempDir Path folder) throws IOException {
        assertThatThrownBy(() -> nearRegions(folder, "quorum = 'near'"))
                .hasMessageContainingAll("loses acknowledged mail", "accept_loss");
        assertThat(nearRegions(folder, "quorum = 'near'\naccept_loss = true")).hasSize(3);
        assertThat(nearRegions(folder, "quorum = 'spread'")).isEmpty();
    }
}
