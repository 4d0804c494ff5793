package dev.hopmail.runtime.disk;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.supervisor.StagingArea;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes the folder that a restore {@linkplain EraFolders#staged stages} in a data folder. One thread does all of it. */
public final class StagedFolder implements StagingArea {
    /** Saves a map in a data folder. */
    public interface MapWriter {
        void write(Path folder, ClusterMap map) throws IOException;
    }

    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("restore").daemon().factory());
    private final Queue<ByteBuffer> idleBuffers = new ArrayDeque<>();
    private final Path data;
    private final DiskFaults faults;
    private final MapWriter maps;
    private @Nullable Path folder;
    private @Nullable SnapshotDraft draft;
    private @Nullable IOException failure;

    public StagedFolder(Path data, DiskFaults faults, MapWriter maps) {
        this.data = data;
        this.faults = faults;
        this.maps = maps;
    }

    @Override
    public CompletableFuture<?> begin(ClusterMap map) {
        thread.execute(() -> failure = null);
        return step(() -> {
            discard();
            if (EraFolders.ready(data, map.era())) {
                throw new IOException("era " + map.era() + " has been staged already");
            }
            folder = EraFolders.beginStaging(data, map.era());
            maps.write(folder, map);
        });
    }

    private Path snapshots() {
        return Objects.requireNonNull(folder).resolve("snapshots");
    }

    @Override
    public CompletableFuture<?> open(int group, Snapshot snapshot) {
        return step(() -> {
            Disk disk = new Disk(data.resolve("format"), faults);
            draft = new SnapshotDraft(disk, SnapshotFiles.finished(snapshots(), group), idleBuffers);
            draft.begin(snapshot);
        });
    }

    @Override
    public CompletableFuture<?> write(byte[] chunk, boolean last) {
        return step(() -> {
            Objects.requireNonNull(draft).add(chunk);
            if (last) {
                draft.finish();
                draft.close();
            }
        });
    }

    @Override
    public CompletableFuture<?> seal() {
        return step(() -> {
            PrivateFiles.sync(snapshots());
            PrivateFiles.replace(Objects.requireNonNull(folder).resolve(EraFolders.MARK), new byte[0]);
        });
    }

    @Override
    public long highestSealed() {
        return read(EraFolders::highestReady);
    }

    @Override
    public CompletableFuture<?> draftPromise(Map<String, String> others) {
        return beside(() -> PromiseFiles.draft(data, others));
    }

    @Override
    public CompletableFuture<?> promise(long era) {
        return beside(() -> PromiseFiles.give(data, era));
    }

    @Override
    public void forgetPromise(long era) {
        thread.execute(
                () -> FileStorage.attempt("delete a promise to a restore", () -> PromiseFiles.forget(data, era)));
    }

    @Override
    public CompletableFuture<?> redeem(long era) {
        return beside(() -> PromiseFiles.redeem(data, era));
    }

    @Override
    public Set<Long> redeemed() {
        return read(PromiseFiles::redeemed);
    }

    @Override
    public Map<Long, Map<String, String>> promises() {
        return read(PromiseFiles::read);
    }

    private interface Reader<T> {
        T read(Path data) throws IOException;
    }

    private <T> T read(Reader<T> reader) {
        try {
            // After the writes that the server's last supervisor has asked for.
            CompletableFuture.runAsync(() -> {}, thread).join();
            return reader.read(data);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** For a write that does not depend on the staged folder. */
    private CompletableFuture<?> beside(FileStorage.Chore chore) {
        CompletableFuture<?> done = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                chore.run();
                done.complete(null);
            } catch (IOException e) {
                done.completeExceptionally(e);
            }
        });
        return done;
    }

    private CompletableFuture<?> step(FileStorage.Chore chore) {
        CompletableFuture<?> done = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                if (failure != null) {
                    throw failure;
                }
                chore.run();
                done.complete(null);
            } catch (IOException e) {
                failure = e;
                // The disk may be full, and the server's logs need the room.
                FileStorage.attempt("delete an unfinished restore", this::discard);
                done.completeExceptionally(e);
            }
        });
        return done;
    }

    private void discard() throws IOException {
        if (draft != null) {
            draft.close();
        }
        EraFolders.deleteUnfinished(data);
    }
}
