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
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three groups share a log through truncations, own and installed snapshots, recycling, failed syncs and power cuts. */
class WalFuzzTest {
    private static final DiskTuning TUNING = new DiskTuning(32 << 10, 1 << 30, 1 << 30, 8, Duration.ofDays(1));

    private record Log(long base, long baseTerm, List<Long> terms) {
        long last() {
            return base + terms.size();
        }

        long termAt(long index) {
            return index == base ? baseTerm : terms.get((int) (index - base - 1));
        }
    }

    private SplittableRandom random;
    private DiskFaults faults;
    private TestThread thread;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void eachGroupComesBackWithWhatItSyncedOrWasWriting(int seed, @TempDir Path folder) throws IOException {
        random = new SplittableRandom(seed);
        List<Writer> groups = List.of(new Writer(), new Writer(), new Writer());
        for (int boot = 0; boot < 25; boot++) {
            faults = new DiskFaults();
            thread = new TestThread();
            if (random.nextInt(4) > 0) {
                faults.trackRenames();
            }
            try (FileStorage files = FileStorage.open(folder, folder.toString(), faults, TUNING)) {
                for (int group = 0; group < groups.size(); group++) {
                    groups.get(group).recover(files.group(group));
                }
                faults.cutPowerAfter(1 + random.nextInt(150));
                while (!faults.powerIsCut()) {
                    // The last group is seldom written, so that segments are recycled out of order.
                    groups.get(random.nextInt(12) == 0 ? 2 : random.nextInt(2)).step();
                }
            }
        }
    }

    private final class Writer {
        // What a start may find. The first is durable.
        private final List<Log> allowed = new ArrayList<>(List.of(new Log(0, 0, List.of())));
        private Storage disk;
        private long term;
        private boolean done;
        private boolean failed;

        void recover(Storage storage) {
            disk = storage;
            Storage.Recovered found = disk.open(thread, damaged -> {
                throw new AssertionError(damaged.damage());
            });
            Log log = new Log(
                    found.snapshot().index(),
                    found.snapshot().term(),
                    found.entries().stream().map(LogEntry::term).toList());
            assertThat(allowed).contains(log);
            assertThat(found.damage()).isEmpty();
            settle(log);
        }

        private void settle(Log durable) {
            allowed.clear();
            allowed.add(durable);
        }

        void step() {
            done = false;
            failed = false;
            Log old = allowed.getFirst();
            int choice = random.nextInt(10);
            if (choice < 8) {
                append(old, choice < 2 && !old.terms.isEmpty());
            } else {
                snapshot(old, choice == 8 && !old.terms.isEmpty());
            }
            thread.runUntil(() -> done || failed || faults.powerIsCut());
            if (done) {
                settle(allowed.getLast());
            }
        }

        private void append(Log old, boolean replacing) {
            int kept = replacing ? random.nextInt(old.terms.size()) : old.terms.size();
            Log log = new Log(old.base, old.baseTerm, old.terms.subList(0, kept));
            term += replacing || term == 0 ? 1 : 0;
            faults.failSyncs(random.nextInt(300) == 0 ? 1 : 0);
            for (int left = 1 + random.nextInt(4); left > 0; left--) {
                LogEntry entry = new LogEntry(term, false, new byte[random.nextInt(5_000)]);
                disk.append(log.last() + 1, log.termAt(log.last()), entry);
                List<Long> terms = new ArrayList<>(log.terms);
                terms.add(term);
                log = new Log(old.base, old.baseTerm, terms);
                allowed.add(log);
            }
            disk.sync(() -> done = true);
        }

        private void snapshot(Log old, boolean own) {
            long index = old.base + 1 + random.nextInt(old.terms.size() + (own ? 0 : 3));
            Log log = own
                    ? new Log(index, old.termAt(index), old.terms.subList((int) (index - old.base), old.terms.size()))
                    : new Log(index, ++term, List.of());
            allowed.add(log);
            Storage.SnapshotWriter writer = disk.writeSnapshot(
                    new Snapshot(index, log.baseTerm, Snapshot.NONE.roll()), true, () -> failed = true);
            writer.write(List.of(new byte[random.nextInt(9_000)]), () -> writer.finish(() -> done = true));
        }
    }
}
