package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Drives one member's storage with content that follows from its group, index and term, so that it can be checked. */
final class TestLog {
    final TestThread thread = new TestThread();
    final Storage storage;
    Storage.Recovered recovered;
    BooleanSupplier giveUp = () -> false;
    long last;
    long term;
    long synced;
    long syncedTerm;

    private final int group;
    private long lastTerm;

    TestLog(FileStorage files, int group) {
        this.group = group;
        storage = files.group(group);
        start(storage.open(thread, this::start));
    }

    private void start(Storage.Recovered found) {
        recovered = found;
        last = found.snapshot().index() + found.entries().size();
        lastTerm = found.entries().isEmpty()
                ? found.snapshot().term()
                : found.entries().getLast().term();
        term = Math.max(lastTerm, found.ballot().term());
    }

    private byte[] content(long index, long ofTerm) {
        SplittableRandom random = new SplittableRandom(group * 1_000_000_007L + index * 1_009 + ofTerm);
        byte[] bytes = new byte[random.nextInt(6_000)];
        random.nextBytes(bytes);
        return bytes;
    }

    TestLog nextTerm() {
        storage.save(new Ballot(++term, 77));
        return this;
    }

    TestLog append(int count) {
        for (int i = 0; i < count; i++) {
            storage.append(++last, lastTerm, new LogEntry(term, false, content(last, term)));
            lastTerm = term;
        }
        return this;
    }

    TestLog sync() {
        boolean[] done = {false};
        storage.sync(() -> done[0] = true);
        thread.runUntil(() -> done[0] || giveUp.getAsBoolean());
        if (done[0]) {
            synced = last;
            syncedTerm = term;
        }
        return this;
    }

    /** Whether a snapshot through the last entry became durable. */
    boolean snapshot() {
        boolean[] outcome = {false, false};
        Storage.SnapshotWriter writer = storage.writeSnapshot(
                new Snapshot(last, lastTerm, Snapshot.NONE.roll()), true, () -> outcome[1] = true);
        writer.write(chunks(last), () -> writer.finish(() -> outcome[0] = true));
        thread.runUntil(() -> outcome[0] || outcome[1] || giveUp.getAsBoolean());
        return outcome[0];
    }

    private List<byte[]> chunks(long index) {
        return List.of(content(index, -1), new byte[0], content(index, -2), content(index, -3));
    }

    /** Reads back all that was recovered and checks it, starting again if the storage reports damage. */
    TestLog verify() {
        Storage.Recovered checking;
        do {
            checking = recovered;
            check(checking);
        } while (!isCurrent(checking));
        return this;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isCurrent(Storage.Recovered found) {
        return found == recovered;
    }

    private void check(Storage.Recovered found) {
        long base = found.snapshot().index();
        List<byte[]> chunks = new ArrayList<>();
        if (base > 0) {
            boolean[] ended = {false};
            readSnapshot(base, 0, chunks, () -> ended[0] = true);
            thread.runUntil(() -> ended[0] || !isCurrent(found));
            if (!isCurrent(found)) {
                return;
            }
            assertThat(chunks).containsExactlyElementsOf(chunks(base));
        }
        List<LogEntry> entries = new ArrayList<>();
        while (entries.size() < found.entries().size() && isCurrent(found)) {
            int before = entries.size();
            storage.read(base + 1 + before, 20_000, read -> {
                assertThat(read).isNotEmpty();
                entries.addAll(read);
            });
            thread.runUntil(() -> entries.size() > before || !isCurrent(found));
        }
        for (int i = 0; i < entries.size(); i++) {
            assertThat(entries.get(i).data().toBytes())
                    .isEqualTo(content(base + 1 + i, found.entries().get(i).term()));
        }
    }

    private void readSnapshot(long index, long position, List<byte[]> into, Runnable ended) {
        storage.readSnapshot(index, position, 1_000, piece -> {
            into.addAll(piece.chunks());
            if (piece.next() < 0) {
                ended.run();
            } else {
                readSnapshot(index, piece.next(), into, ended);
            }
        });
    }
}
