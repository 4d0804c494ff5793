package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.DiskMark;
import dev.hopmail.core.log.Snapshot;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has lost part of a log says so at every start, until its group has vouched for it, and then no more. */
class ShortenedLogTest {
    static final DiskTuning SMALL = new DiskTuning(64 << 10, 1 << 30, 1 << 30, 8, Duration.ofDays(1));

    @TempDir
    private Path folder;

    private FileStorage open() throws IOException {
        return FileStorage.open(folder, folder.toString(), new DiskFaults(), SMALL);
    }

    /** Each start begins a segment. */
    private void writeSegments(int group, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            try (FileStorage files = open()) {
                new TestLog(files, group).nextTerm().append(1).sync().append(1).sync();
            }
        }
    }

    private List<SegmentScan> segments() throws IOException {
        List<SegmentScan> scans = new ArrayList<>();
        for (Path file : Disk.list(folder.resolve("wal"))) {
            if (Segment.of(file) != null) {
                MemorySegment bytes = MemorySegment.ofArray(Files.readAllBytes(file));
                scans.add(SegmentScan.of(Segment.of(file), new Disk.Contents(bytes, 0)));
            }
        }
        return scans.stream().filter(scan -> !scan.records().isEmpty()).toList();
    }

    /** Flips a bit that far into the segment's last record, which has a batch to itself. */
    private static void damageEnd(SegmentScan scan, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(scan.segment().file());
        bytes[(int) scan.records().getLast().place().offset() + offset] ^= 1;
        Files.write(scan.segment().file(), bytes);
    }

    private void assertDamagedUntilVouchedFor() throws IOException {
        for (int start = 1; start <= 3; start++) {
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).nextTerm().append(1).sync();
                assertThat(log.recovered.damage().isEmpty())
                        .as("sound at start " + start)
                        .isEqualTo(start == 3);
                if (start == 2) {
                    log.storage.vouched();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "2", "012"})
    void missingSegmentsAreDamage(String missing) throws IOException {
        writeSegments(1, 3);
        List<SegmentScan> segments = segments();
        for (int i = 0; i < missing.length(); i++) {
            Files.delete(segments.get(missing.charAt(i) - '0').segment().file());
        }
        assertDamagedUntilVouchedFor();
    }

    @Test
    void soIsOneThatHeldAQuietGroupsLastEntries() throws IOException {
        writeSegments(1, 2);
        writeSegments(2, 1);
        Files.delete(segments().get(1).segment().file());
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 2).recovered.damage()).isEmpty();
        }
        assertDamagedUntilVouchedFor();
    }

    @Test
    void soIsAMissingSnapshot() throws IOException {
        try (FileStorage files = open()) {
            install(new TestLog(files, 1).nextTerm().sync(), 9, 1);
        }
        writeSegments(2, 1);
        Files.delete(folder.resolve("snapshots/1.snapshot"));
        assertDamagedUntilVouchedFor();
    }

    @Test
    void entriesOfALaterTermThatALeadersSnapshotReplacedAreNoLoss() throws IOException {
        try (FileStorage files = open()) {
            install(new TestLog(files, 1).nextTerm().nextTerm().append(9).sync(), 5, 1);
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).recovered.damage()).isEmpty();
        }
    }

    static void install(TestLog log, long index, long term) {
        log.thread.<Boolean>await(done -> log.storage
                .writeSnapshot(new Snapshot(index, term, Snapshot.NONE.roll()), true, () -> {})
                .finish(() -> done.accept(true)));
    }

    @Test
    void damageFoundWhileRunningStillCountsOnceItsFileIsRecycled() throws IOException {
        writeSegments(1, 1);
        writeSegments(2, 6);
        SegmentScan first = segments().getFirst();
        try (FileStorage files = open()) {
            damageEnd(first, 0);
            assertThat(new TestLog(files, 1).verify().last).isZero();
            assertThat(new TestLog(files, 2).snapshot()).isTrue();
        }
        assertThat(first.segment().file()).doesNotExist();
        assertDamagedUntilVouchedFor();
    }

    @Test
    void damageThatWasRepairedWhileRunningCountsAgainstNoGroup() throws IOException {
        writeSegments(2, 1);
        writeSegments(1, 1);
        SegmentScan last = segments().getLast();
        try (FileStorage files = open()) {
            damageEnd(last, 0);
            TestLog log = new TestLog(files, 1).verify();
            assertThat(log.recovered.damage()).isNotEmpty();
            log.append(2).sync().storage.vouched();
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).verify().recovered.damage()).isEmpty();
            assertThat(new TestLog(files, 2).verify().recovered.damage()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-WalBatch.HEADER_BYTES, 0, WalRecord.HEADER_BYTES})
    void anUnreadableLastWriteIsNoDamageButLeavesAMark(int offset) throws IOException {
        writeSegments(1, 1);
        damageEnd(segments().getLast(), offset);
        for (int start = 1; start <= 3; start++) {
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).nextTerm().sync();
                assertThat(log.recovered.damage()).isEmpty();
                assertThat(log.storage.mark()).isEqualTo(start == 3 ? DiskMark.NONE : DiskMark.TORN);
                if (start == 2) {
                    log.storage.vouched();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 0x55})
    void aLastWriteOfWhichNothingIsLeftLeavesAMarkToo(byte filler) throws IOException {
        writeSegments(1, 1);
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1)
                            .append(1)
                            .sync()
                            .append(1)
                            .sync()
                            .storage
                            .mark())
                    .isEqualTo(DiskMark.NONE);
        }
        SegmentScan scan = segments().getLast();
        byte[] bytes = Files.readAllBytes(scan.segment().file());
        Arrays.fill(
                bytes, (int) scan.records().getLast().place().offset() - WalBatch.HEADER_BYTES, bytes.length, filler);
        Files.write(scan.segment().file(), bytes);

        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).storage.mark()).isEqualTo(DiskMark.TORN);
        }
    }
}
