package dev.hopmail.runtime.rehearsal;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.supervisor.MapStore;
import dev.hopmail.core.supervisor.StagingArea;
import dev.hopmail.runtime.server.MemberDisks;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** All that a rehearsal's server has for a disk. Logs are in the heap, nothing else is kept, and no restore can be staged. */
final class MemoryDisks implements MemberDisks, MapStore, StagingArea {
    private static final long SNAPSHOT_BYTES = 4 << 20;

    @Override
    public Storage log(int group) {
        MemoryStorage log = new MemoryStorage(group);
        log.snapshotEvery(SNAPSHOT_BYTES);
        return log;
    }

    @Override
    public SpillDisk spill(int group, boolean holdsMail) {
        return SpillDisk.NONE;
    }

    @Override
    public void stopped(int group) {}

    @Override
    public void keepOnly(Set<Integer> groups) {}

    @Override
    public boolean fails() {
        return false;
    }

    @Override
    public @Nullable ClusterMap load() {
        return null;
    }

    @Override
    public void save(MapHistory maps) {}

    private static CompletableFuture<?> refused() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("a rehearsal has no disk"));
    }

    @Override
    public CompletableFuture<?> begin(ClusterMap map) {
        return refused();
    }

    @Override
    public CompletableFuture<?> open(int group, Snapshot snapshot) {
        return refused();
    }

    @Override
    public CompletableFuture<?> write(byte[] chunk, boolean last) {
        return refused();
    }

    @Override
    public CompletableFuture<?> seal() {
        return refused();
    }

    @Override
    public long highestSealed() {
        return 0;
    }

    @Override
    public CompletableFuture<?> draftPromise(Map<String, String> others) {
        return refused();
    }

    @Override
    public CompletableFuture<?> promise(long era) {
        return refused();
    }

    @Override
    public void forgetPromise(long era) {}

    @Override
    public CompletableFuture<?> redeem(long era) {
        return refused();
    }

    @Override
    public Set<Long> redeemed() {
        return Set.of();
    }

    @Override
    public Map<Long, Map<String, String>> promises() {
        return Map.of();
    }
}
