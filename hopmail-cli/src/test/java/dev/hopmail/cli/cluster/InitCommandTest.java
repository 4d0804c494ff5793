package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.DevicesFile;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
        assertThat(Run.in(office, "credentials", "issue", "roster", "--role", "admin")
                        .failed())
                .contains("is taken");
    }

    @Test
    void newServersOfAClusterKeepItsApiNamesUnlessOthersAreGiven(@TempDir Path temp) throws Exception {
        String text = """
                machine = [
                  { name = "a", address = "10.0.0.1", region = "north" },
                  { name = "b", address = "10.0.0.2", region = "north" },
                  { name = "c", address = "10.0.0.3", region = "north" },
                  %s
                ]
                """;
        Path machines = temp.resolve("machines.toml");
        Path office = temp.resolve("office");
        Files.writeString(
                machines,
                "api_names = ['api.example']\n" + text.formatted("{ name = 'mill', region = 'north', hosts = 1 }"));
        Run.in(office, "init", machines.toString()).succeeded();

        for (String setting : List.of("", "api_names = ['other.example']\n")) {
            String name = setting.isEmpty() ? "api.example" : "other.example";
            Files.writeString(machines, setting + text.formatted(""));
            Run.in(temp.resolve(name), "init", machines.toString(), "--like", office.toString(), "--drill")
                    .succeeded();

            Path server = ClusterFolder.open(temp.resolve(name)).credentials("server-3");
            assertThat(Credentials.certificateIn(server).getSubjectAlternativeNames())
                    .containsExactlyInAnyOrder(List.of(7, "10.0.0.1"), List.of(2, name));
        }
    }

    @Test
    void newServersGetSeedsOnlyIfTheyTakeOverAndTheirFoldersRefuseTheOldServers(@TempDir Path temp) throws IOException {
        String machines = Files.writeString(temp.resolve("machines.toml"), """
                seeds = ["127.0.0.1"]
                machine = [
                  { name = "a", address = "127.0.0.1", region = "north" },
                  { name = "b", address = "127.0.0.2", region = "north" },
                  { name = "c", address = "127.0.0.3", region = "north" },
                  { name = "edge", region = "north", hosts = 1 },
                ]
                """).toString();
        Path office = temp.resolve("office");
        Path fresh = temp.resolve("fresh");
        Run.in(office, "init", machines).succeeded();

        assertThat(Run.in(fresh, "init", machines, "--like", office.toString(), "--drill")
                        .failed())
                .contains("--take-over");
        assertThat(fresh).doesNotExist();
        Run.in(fresh, "init", machines, "--like", office.toString(), "--take-over")
                .succeeded();

        for (String identity : List.of("credentials/admin", "machines/edge/credentials/host-0")) {
            assertThat(Files.readAllLines(fresh.resolve(identity).resolve(Credentials.REVOKED_FILE)))
                    .contains("server-0", "server-1", "server-2");
        }
    }

    @Test
    void serversAreGivenTheDevicesAndEachHasOneHost(@TempDir Path temp) throws IOException {
        String text = """
                machine = [
                  { name = "a", address = "10.0.0.1", region = "north" },
                  { name = "b", address = "10.0.0.2", region = "north" },
                  { name = "c", address = "10.0.0.3", region = "north" },
                  { name = "mill", region = "north", hosts = 1, devices = ["s1"] },
                  { name = "school", region = "north", hosts = %d, devices = ["s2", "%s"] },
                ]
                """;
        Path machines = temp.resolve("machines.toml");
        Path office = temp.resolve("office");

        Files.writeString(machines, text.formatted(1, "s1"));
        assertThat(Run.in(office, "init", machines.toString()).failed()).contains("s1 is listed already, at mill");
        Files.writeString(machines, text.formatted(2, "s3"));
        assertThat(Run.in(office, "init", machines.toString()).failed()).contains("devices needs hosts = 1");
        Files.writeString(machines, text.formatted(1, "s3"));
        Run.in(office, "init", machines.toString()).succeeded();

        assertThat(DevicesFile.read(ClusterFolder.open(office.resolve("machines/b"))))
                .isEqualTo(Map.of("host-0", List.of("s1"), "host-1", List.of("s2", "s3")));
    }

    @Test
    void aStationWhoseHostIsNotInThePlanIsRefused(@TempDir Path temp) throws IOException {
        Path machines = Files.writeString(temp.resolve("machines.toml"), """
                machine = [
                  { name = "a", address = "127.0.0.1", region = "north" },
                  { name = "b", address = "127.0.0.2", region = "north" },
                  { name = "c", address = "127.0.0.3", region = "north" },
                  { name = "edge", region = "north", hosts = 1 },
                ]
                [connectors.rtu]
                url = "iec104://127.0.0.1"
                host = "edge"
                station = "rtu-7"
                agent = "bay"
                points.trip = { status = 2001 }
                """);

        assertThat(Run.in(temp.resolve("office"), "init", machines.toString()).failed())
                .contains("'edge', and no host has that name");
    }
}
