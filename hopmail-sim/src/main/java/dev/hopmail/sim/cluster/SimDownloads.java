package dev.hopmail.sim.cluster;

import dev.hopmail.core.host.BundleReader;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.SimProcess;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A host's jars, fetched by the production reader. What has come outlasts the host's process. */
public final class SimDownloads {
    // Only tells the process's nodes apart.
    private static final int NODE = -2;

    private final List<String> seeds;
    private final Map<Long, ByteArrayOutputStream> files = new HashMap<>();
    private final Map<Long, CompletableFuture<Void>> fetches = new HashMap<>();
    private @Nullable BundleReader reader;

    SimDownloads(List<String> seeds) {
        this.seeds = seeds;
    }

    /** How much of that version it has. */
    public int bytes(long version) {
        return file(version).size();
    }

    /** Whether its present process has found that version whole. */
    public boolean has(long version) {
        return fetches.containsKey(version) && fetches.get(version).isDone();
    }

    void startIn(SimProcess process) {
        SimNode node = process.newNode(NODE);
        reader = new BundleReader(node, seeds);
        node.run(reader.node());
        fetches.clear();
        fetches.put(0L, CompletableFuture.completedFuture(null));
    }

    CompletableFuture<Void> fetch(long version) {
        return fetches.computeIfAbsent(version, _ -> attempt(Objects.requireNonNull(reader), version));
    }

    private CompletableFuture<Void> attempt(BundleReader by, long version) {
        return by.describe(version)
                .thenCompose(bundle -> readRest(by, bundle))
                .exceptionallyCompose(_ -> attempt(by, version));
    }

    private CompletableFuture<Void> readRest(BundleReader by, Bundle bundle) {
        ByteArrayOutputStream file = file(bundle.version());
        if (file.size() >= bundle.bytes()) {
            Invariant.check(
                    Bundle.digestOf(List.of(file.toByteArray())).equals(bundle.sha256()), "slices make up their jar");
            return CompletableFuture.completedFuture(null);
        }
        return by.read(bundle.version(), file.size()).thenCompose(bytes -> {
            file.writeBytes(bytes);
            return readRest(by, bundle);
        });
    }

    private ByteArrayOutputStream file(long version) {
        return files.computeIfAbsent(version, _ -> new ByteArrayOutputStream());
    }
}
