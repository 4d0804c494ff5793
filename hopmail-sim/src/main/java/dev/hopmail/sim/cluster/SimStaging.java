package dev.hopmail.sim.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.supervisor.StagingArea;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The folder that a restore stages on one server. It is lost with the process unless it has been sealed. */
final class SimStaging implements StagingArea {
    private final SimServer server;
    private final SimProcess process;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private final List<byte[]> chunks = new ArrayList<>();
    private Folder folder;
    private int group;
    private Snapshot snapshot = Snapshot.NONE;
    private Map<String, String> draft = Map.of();

    SimStaging(SimServer server, SimProcess process) {
        this.server = server;
        this.process = process;
        folder = server.folder().empty();
    }

    @Override
    public CompletableFuture<?> begin(ClusterMap map) {
        return step(() -> {
            folder = server.folder().empty();
            folder.save(new MapHistory(map));
        });
    }

    @Override
    public CompletableFuture<?> open(int opened, Snapshot description) {
        return step(() -> {
            group = opened;
            snapshot = description;
            chunks.clear();
        });
    }

    @Override
    public CompletableFuture<?> write(byte[] chunk, boolean last) {
        return step(() -> {
            chunks.add(chunk);
            if (last) {
                folder.disk(group).install(snapshot, chunks);
            }
        });
    }

    @Override
    public CompletableFuture<?> seal() {
        return step(() -> server.stage(Objects.requireNonNull(folder.load()).era(), folder));
    }

    @Override
    public long highestSealed() {
        return server.folder().staged.keySet().stream().reduce(0L, Math::max);
    }

    @Override
    public CompletableFuture<?> draftPromise(Map<String, String> others) {
        return step(() -> draft = others);
    }

    @Override
    public CompletableFuture<?> promise(long era) {
        return step(() -> server.folder().promises.put(era, draft));
    }

    @Override
    public void forgetPromise(long era) {
        var _ = step(() -> server.folder().promises.remove(era));
    }

    @Override
    public Map<Long, Map<String, String>> promises() {
        return server.folder().promises;
    }

    @Override
    public CompletableFuture<?> redeem(long era) {
        return step(() -> {
            server.folder().promises.remove(era);
            server.folder().redeemed.add(era);
        });
    }

    @Override
    public Set<Long> redeemed() {
        return server.folder().redeemed;
    }

    private CompletableFuture<?> step(Runnable action) {
        CompletableFuture<?> done = new CompletableFuture<>();
        steps.add(() -> {
            action.run();
            done.complete(null);
        });
        process.background(World.MILLI, () -> steps.remove().run());
        return done;
    }
}
