package dev.hopmail.cli.demo;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.fault.LocalCluster;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The demo's processes and files. None of the processes outlives it. */
final class Stage implements AutoCloseable {
    final SimulatedBreaker breaker = new SimulatedBreaker();
    final Path folder;
    final LocalCluster cluster;

    private final Consumer<String> story;
    private volatile boolean keepFiles = true;
    private boolean closed = true;

    Stage(Consumer<String> story) throws IOException {
        this.story = story;
        // A signal that comes while the credentials are being written waits for them, and then deletes them too.
        synchronized (this) {
            Runtime.getRuntime().addShutdownHook(new Thread(this::abandon, "demo-clean-up"));
            folder = Files.createTempDirectory("hopmail-demo-");
            ClusterMap map = Planner.local(List.of(2, 2, 2), Ports.free(3), Layout.DEFAULT, List.of());
            Map<String, String> connectors =
                    Map.of("breakers.url", breaker.url(), "breakers.stores_ids", "true", "breakers.shared", "true");
            cluster = LocalCluster.of(ClusterFolder.create(folder.resolve("cluster"), map, connectors))
                    .testing()
                    .build();
            closed = false;
        }
    }

    /** An interrupted demo has no failure to explain. */
    private void abandon() {
        discardFiles();
        try {
            close();
        } catch (IOException e) {
            story.accept("Could not delete " + folder + ": " + e);
        }
    }

    /** Without this call the logs and data stay, to explain a failure. */
    void discardFiles() {
        keepFiles = false;
    }

    @Override
    public synchronized void close() throws IOException {
        if (closed) {
            return;
        }
        closed = true;
        try (breaker) {
            cluster.close();
        }
        if (keepFiles) {
            story.accept("Stopped everything. Logs and data are in " + folder);
            return;
        }
        PrivateFiles.deleteTree(folder);
        story.accept("Stopped everything.");
    }
}
