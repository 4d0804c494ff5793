package dev.hopmail.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Three real servers and six real hosts in three regions. */
final class Grid implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    final Path home;
    final ClusterFolder folder;
    final LocalCluster cluster;
    final Caller admin;

    Grid(Path home, Map<String, String> connectors) throws IOException {
        this.home = home;
        ClusterMap map = Planner.local(List.of(2, 2, 2), Ports.free(3), Layout.DEFAULT, List.of());
        folder = ClusterFolder.create(home.resolve(".hopmail"), map, connectors);
        cluster = LocalCluster.of(folder).build();
        cluster.start();
        admin = new Caller(gateways().getFirst(), folder.credentials("admin"));
        for (String gateway : gateways()) {
            Caller caller = new Caller(gateway, folder.credentials("admin"));
            await(() -> caller.get("/readyz"), answer -> answer.status() == 200);
        }
    }

    Grid deployMeter() throws IOException {
        admin.deploy("/v1/bundles", Jars.ofClasses(Meter.class)).expect(200);
        return this;
    }

    List<String> gateways() {
        return folder.map().seeds().stream().map(Names::httpAddressOf).toList();
    }

    /** Runs a program to its end, and returns what it printed. It must succeed. */
    String run(Path directory, String... command) throws IOException, InterruptedException {
        Path output = Files.createTempFile(home, "output", ".txt");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            boolean ended = process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertThat(ended && process.exitValue() == 0)
                    .as(Files.readString(output))
                    .isTrue();
            return Files.readString(output);
        } finally {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroy();
        }
    }

    static <T> T await(Supplier<T> look, Predicate<T> wanted) {
        Instant deadline = Instant.now().plus(PATIENCE);
        T seen = look.get();
        while (!wanted.test(seen)) {
            assertThat(Instant.now()).as("still " + seen).isBefore(deadline);
            LockSupport.parkNanos(100_000_000);
            seen = look.get();
        }
        return seen;
    }

    @Override
    public void close() {
        cluster.close();
    }
}
