package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a backup has pinned outlasts snapshots and the reuse of files, and nothing else is kept for it. */
class PinTest {
    private static final DiskTuning SMALL = new DiskTuning(32 << 10, 100 << 10, 300 << 10, 8, Duration.ofDays(1));

    private static <T> T await(TestLog log, Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        log.thread.runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    private static void takeOwnSnapshot(TestLog log, int content) {
        Storage.SnapshotWriter writer =
                log.storage.writeSnapshot(new Snapshot(log.last, log.term, Snapshot.NONE.roll()), false, () -> {});
        var _ = PinTest.<Boolean>await(
                log,
                done -> writer.write(
                        List.of(new byte[] {(byte) content}), () -> writer.finish(() -> done.accept(true))));
    }

    @Test
    void aPinKeepsOneSnapshotAndAFixedRangeOfEntries(@TempDir Path folder) throws IOException {
        try (FileStorage files = FileStorage.open(folder, "server-0", new DiskFaults(), SMALL)) {
            TestLog log = new TestLog(files, 1).nextTerm().append(5).sync();
            MemberStorage storage = (MemberStorage) log.storage;
            takeOwnSnapshot(log, 99);
            storage.pin(log.append(20).sync().last);
            for (int snapshots = 0; snapshots < 8; snapshots++) {
                for (int batches = 0; batches < 10; batches++) {
                    log.append(10).sync();
                }
                takeOwnSnapshot(log, snapshots);
            }

            Storage.Piece piece = await(log, found -> storage.readSnapshot(5, 0, 1024, found));
            assertThat(piece.chunks()).containsExactly(new byte[] {99});
            assertThat(LongStream.rangeClosed(6, 30)
                            .filter(index -> !PinTest.<List<LogEntry>>await(log, found -> storage.read(index, 1, found))
                                    .isEmpty()))
                    .hasSize(20)
                    .endsWith(25L);

            storage.unpin();
            assertThat(LongStream.range(0, 200)).noneMatch(storage::needs);
        }
        assertThat(folder.resolve("snapshots/1.pinned")).doesNotExist();
    }
}
