package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
    @Test
    void anAttemptThatEndsAmongTheMachinesFoldersCanBeRepeated(@TempDir Path temp) throws IOException {
        String machines = Files.writeString(temp.resolve("machines.toml"), """
                machine = [
                  { name = "a", address = "127.0.0.1", region = "north" },
                  { name = "b", address = "127.0.0.2", region = "north" },
                  { name = "c", address = "127.0.0.3", region = "north" },
                  { name = "edge", region = "north", hosts = 1 },
                ]
                """).toString();
        Path office = temp.resolve("office");
        Path edge = Files.createDirectories(office.resolve("machines")).resolve("edge");
        Files.createFile(edge);
        assertThat(Run.in(office, "init", machines).status()).isNotZero();
        Files.delete(edge);

        Run.in(office, "init", machines).succeeded();

        assertThat(ClusterFolder.open(edge).credentialNames()).containsExactly("host-0");
        assertThat(Run.in(office, "init", machines).failed()).contains("holds a cluster already");
    }
}
