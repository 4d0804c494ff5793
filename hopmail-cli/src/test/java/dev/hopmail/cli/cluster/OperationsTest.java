package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day, through the commands that docs/operating gives. */
@Timeout(300)
class OperationsTest {
    private final List<Process> started = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path temp;

    @AfterEach
    void stopAll() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
    }

    /** Starts a command that keeps running, and returns once it has printed that. */
    private Process supervise(Path folder, String awaited, String... words) throws IOException, InterruptedException {
        List<String> arguments = Stream.concat(Stream.of(words), Stream.of("--dir", folder.toString()))
                .toList();
        Path log = Files.createTempFile(temp, words[0], ".log");
        Process process = new ProcessBuilder(Jvm.command(
                        Jvm.Profile.HOST, List.of(), List.of(Tally.listedIn(temp)), Jvm.MAIN_CLASS, arguments))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        started.add(process);
        while (!Files.readString(log).contains(awaited)) {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
            Thread.sleep(50);
        }
        return process;
    }

    private static void awaitStatus(Path folder, String expected) throws InterruptedException {
        while (!Run.in(folder, "status").out().contains(expected)) {
            Thread.sleep(100);
        }
    }

    private static ClientNode connect(Path folder) {
        ClusterFolder cluster = ClusterFolder.open(folder);
        return Hopmail.connect(cluster.map().seeds(), cluster.credentials(ClusterFolder.ADMIN), Duration.ofSeconds(60));
    }

    private static void stopAndCheckNothingIsLeft(Process supervisor) {
        List<ProcessHandle> children = supervisor.descendants().toList();
        supervisor.destroy();
        supervisor.onExit().join();
        assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    }

    @Test
    void aTrialClusterIsOperatedUnderLoadAndKeepsItsData() throws Exception {
        Path folder = temp.resolve("trial");
        assertThat(Run.in(folder, "status").failed()).contains("hopmail up");
        Process up = supervise(folder, "Ready", "up", "--hosts", "3", "--port", "0");
        assertThat(Run.in(folder, "up").failed()).contains("another hopmail");
        assertThat(Run.in(folder, "up", "--hosts", "4", "--port", "0").failed()).contains("another shape");
        assertThat(ClusterFolder.open(folder).map().seeds()).allMatch(address -> address.startsWith("127.0.0.1:"));
        Load load;
        try (ClientNode client = connect(folder)) {
            load = new Load(client, List.of("host-0", "host-1", "host-2"));
            assertThat(Run.in(folder, "status").succeeded()).contains("is healthy", "trial");

            Run.in(folder, "hosts", "add", "extra", "--region", "Île", "--new-district")
                    .succeeded();
            awaitStatus(folder, "healthy: 3 of 3 servers and 4 of 4 hosts");

            Run.in(folder, "hosts", "balance", "off").succeeded();
            awaitStatus(folder, "Balancing is off");
            assertThat(Run.in(folder, "hosts", "move", "host-1", "--depot", "99")
                            .failed())
                    .contains("no depot 99");
            assertThat(Run.in(folder, "hosts", "move", "host-1", "--new-district")
                            .succeeded())
                    .contains("Moved host-1 to depot");
            Run.in(folder, "hosts", "balance", "on").succeeded();

            assertThat(Run.in(folder, "drain", "--region", "nowhere").failed()).contains("region-0");
            assertThat(Run.in(folder, "hosts", "remove", "host-0").failed()).contains("drain");
            assertThat(Run.in(folder, "drain", "--region", "region-0", "host-1").succeeded())
                    .contains("Safe to switch off");
            Run.in(folder, "drain", "host-1", "--undo").succeeded();
            Run.in(folder, "hosts", "remove", "host-0").succeeded();

            Run.in(folder, "servers", "restart").succeeded();
            String address = "--address=" + Ports.free(1).getFirst();
            Run.in(folder, "servers", "add", "--region", "region-1", address, "--spare")
                    .succeeded();
            Run.in(folder, "servers", "add", "--region", "region-1", address).succeeded();
            Run.in(folder, "servers", "add", "server-3", "--region", "region-1").succeeded();
            while (client.audit().join().stream()
                    .noneMatch(entry -> entry.action().equals("share taken"))) {
                load.awaitMore(10);
            }
            awaitStatus(folder, "healthy: 4 of 4 servers");
            load.awaitMore(10);
            load.awaitStopped();
            assertThat(client.audit().join())
                    .extracting(AuditEntry::action)
                    .contains("add district", "drain", "undo drain", "remove hosts", "restart", "move member");
        }
        stopAndCheckNothingIsLeft(up);

        up = supervise(folder, "Ready", "up");
        try (ClientNode client = connect(folder)) {
            load.check(client);
        }
        stopAndCheckNothingIsLeft(up);
    }

    @Test
    void machinesStartTheirSharesAndNewcomersJoinByToken() throws Exception {
        Path operator = temp.resolve("operator");
        Path machines = Files.writeString(temp.resolve("machines.toml"), """
                port = %d
                machine = [
                  { name = "a", address = "127.0.0.1", region = "north" },
                  { name = "b", address = "127.0.0.2", region = "east" },
                  { name = "c", address = "127.0.0.3", region = "west" },
                  { name = "edge", region = "north", hosts = 2 },
                ]
                """.formatted(
                        Names.portOf(Ports.free(1).getFirst())));
        assertThat(Run.in(operator, "init", machines.toString()).succeeded()).contains("2 hosts in 2 districts");
        assertThat(Run.in(operator, "start").failed()).contains("--machine");
        for (String machine : List.of("edge", "a", "b", "c")) {
            supervise(operator.resolve("machines").resolve(machine), "All started", "start");
        }
        Run.in(operator, "found").succeeded();
        assertThat(Run.in(operator, "found").failed()).contains("founded already");
        awaitStatus(operator, "healthy: 3 of 3 servers and 2 of 2 hosts");

        assertThat(Run.in(operator, "hosts", "add", "risky", "--region", "north", "--machine", "a")
                        .failed())
                .contains("unsafe placement");
        String alias = "--seeds=localhost:"
                + Names.portOf(ClusterFolder.open(operator).map().seeds().getFirst());
        Run.in(operator, "hosts", "add", "late", "--region", "north", "--machine", "edge-2", alias)
                .succeeded();
        String token = Run.in(operator, "token", "--machine", "edge-2", alias).succeeded();
        Path newcomer = temp.resolve("edge-2");
        assertThat(Run.in(newcomer, "join", token.substring(0, 500)).failed()).contains("cut short");
        Run.in(newcomer, "join", token).succeeded();
        assertThat(Run.in(temp.resolve("second"), "join", token).failed()).contains("has been used");
        Process start = supervise(newcomer, "All started", "start");
        awaitStatus(operator, "healthy: 3 of 3 servers and 3 of 3 hosts");
        stopAndCheckNothingIsLeft(start);

        Path viewer = temp.resolve("viewer");
        Run.in(operator, "credentials", "issue", "viewer", "--role", "read").succeeded();
        Run.in(viewer, "join", Run.in(operator, "token", "viewer").succeeded()).succeeded();
        assertThat(Run.in(viewer, "status", "--json").out()).contains("\"cluster\":\"hopmail\"");
        assertThat(Run.in(viewer, "drain", "host-0").failed()).contains("ADMIN");
        Run.in(operator, "credentials", "renew", "admin").succeeded();
        Run.in(operator, "credentials", "revoke", "viewer").succeeded();
        while (!Run.in(viewer, "status", "--timeout", "2s").err().contains("revoked")) {
            Thread.sleep(100);
        }
    }
}
